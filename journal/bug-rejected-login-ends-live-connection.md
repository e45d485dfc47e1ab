# A login that the index cannot serve ends the account's live connection

Found by an independent tester, which is a model. An `answers` login on a gateway that was added after retention had removed the account's last order is rejected, after it has superseded the live session.

**Cause.** Only the opening of a session tells whether the replicas can still read the last order.

**Not fixed.** A read-only client cannot ask for the last entry of an open session: an `EntryQuery` beyond that entry waits, and a status has no sequence number.
To reject every login whose account has an open session and no order in the index would also reject members that have never traded, and those whose last entry the checkpoint keeps.
The fix needs a new query, which link format 8 permits, and a method of the client that runs it before the session opens.

**Test.** `gateway/rejected_login_ends_live_connection` remains an expected failure.

**Review.** Checked by a model that did not write it: this is no proof, and claims none. The query for the last entry of an open session is left to try.
