# An older login won while the newest was queued

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway paused for 3 s. A member retried after 2 s and left its first socket open, with 300 other logins between the two. The old login
was accepted, and the newest was rejected with `S`.

## Cause

A worker starts two logins per round, and `PendingLogins` saw a login only then. The old login opened its session while the newest was
queued, and `PrecedenceCheck` dated that session after the newest's connection.

## Fix

Partial. A worker now registers a login when it queues it. The test then failed in 4 of 48 runs on a busy machine, against 4 of 4 before. In
those failures the old login was rejected too.

The probable remaining cause: the authenticator accepts one connection per round, so the old login can send its opening while the newest is
still in the listen queue.

## Tests

`gateway/queued_old_login_beats_newest`, which may still fail.
