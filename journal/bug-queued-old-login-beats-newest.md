# An older login won while the newest was queued

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway paused for 3 s. A member retried after 2 s and left its first socket open, with 300 other logins between the two. The old login
was accepted, and the newest was rejected with `S`.

## Cause

The old login opened its session while the newest was queued. `PrecedenceCheck` compared the time of that opening, not of its connection,
with the newest connection.

## Fix

Logins are [ordered by their connections](bug-unindexed-delayed-login-supersedes-newer.md).

The first attempt registered a login when a worker queued it. The test still failed in 4 of 48 runs, probably because the newest was still
in the listen queue.

## Cost

None beyond that rule.

## Tests

`gateway/queued_old_login_beats_newest` now passed 48 of 48 runs on a busy machine.
