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

A liar understates the age, and so does a correct replica that has restarted or applies the opening late. The clocks then decided. The test refused 1 of 1,588 clients in
a full run. With each replica paused for 5 to 40 ms about half of the time, 3 of 1,384 were refused. Pauses of 20 to 300 ms at random
refused none of 4,462, because the late replica has to be among the first three that answer.

Each status quorum holds a replica that acknowledged the opening, so the highest age is right unless a replica lies. The session is
now also a predecessor's if that age exceeds the client's age at its query, and the hosts' clocks date the other process earlier. That gives a
liar nothing new: if the hosts' clocks are in the wrong order, it could already confirm the wrong clock.

| Not chosen | Why |
|---|---|
| Ignore a session that is closed | A successor can deliver its orders and close before the paused process continues |
| The highest age alone | One liar could hide a successor although all clocks are correct |
| Ask again until all ages agree | A limited number of queries only makes the refusal rarer, and a liar could block an unlimited one |
| Ignore a time within the stated clocks | It fixes a host that is behind the replicas, and not one that is ahead |

The clocks still decide if the hosts' clocks are in the wrong order, if the replicas that acknowledged have restarted, or if f = 0 and the quorums are disjoint.

## Cost

8 bytes in a status, and 8 per client and replica.

## Tests

`library/skewed_replicas_refuse_newest_client`, `SessionFailureTest.SessionThatIsOlder*`, `SessionFailureTest.LaggingReplicas*` and
`SessionFailureTest.LiarsCannotOverstate*`.
The tester's script passed twice without the fix, so the test reconnects from Python: 108 of 1,020 were refused before.
