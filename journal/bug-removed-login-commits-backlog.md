# A login that SIGHUP removed committed its whole backlog

Suspected by a reviewer, which is a model, from the code. Behind a rate limit, the orders of a removed member kept committing for as long as its backlog lasted.

**Cause.** Only a logout and a shutdown dropped the unsent orders after 1 s.

**Fix.** A removal does too. Of 10,000 waiting orders at 100 a second, 115 committed. A changed login loses its unsent orders as well, and resends them after its next login.

**Test.** `gateway/removed_login_commits_backlog`.
