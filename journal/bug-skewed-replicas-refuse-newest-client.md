# Replica clocks 15 ms apart refused the only client

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

4 of 361 sequential runs of `submit` failed with "another process opened a session". The simulator's seed 80169 showed
the same after a clock step.

## Cause

A correct start time was limited to the clocks of whichever three replicas answered, so two processes were dated on
different clocks. That fix had introduced this.

## Fix

Each status states how long ago its replica applied the opening, in monotonic time. If the lowest such age exceeds the
client's own, the session is a predecessor's, and no wall clock is compared.

## Options and remainders

A liar, or a replica that has just restarted, understates the age. The clocks then decide, as in [the open
remainder](bug-fast-clock-rejects-newest-login.md).

## Cost

8 bytes in a status, and 8 per client and replica.

## Tests

`library/skewed_replicas_refuse_newest_client`, `SessionFailureTest.SessionThatIsOlder*` and
`SessionFailureTest.LiarsCannotOverstate*`.
The tester's script passed twice without the fix, so the test reconnects from Python: 108 of 1,020 were refused before.
