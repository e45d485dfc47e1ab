# An older login won while the newest was queued

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway paused for 3 s. A member retried after 2 s and left its first socket open, with 300 other logins between the two. The old login
was accepted, and the newest was rejected with `S`.

## Cause

A worker starts two logins per round, and `PendingLogins` saw a login only then. The old login opened its session while the newest was
queued, and `PrecedenceCheck` dated that session after the newest's connection.

## Fix

Open.

## Tests

`gateway/queued_old_login_beats_newest`, which is expected to fail.
