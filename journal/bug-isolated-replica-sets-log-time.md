# With f = 0, an isolated replica imposed its wrong clock

Found by an independent tester (a model) of the core, as a suspicion, and reproduced in the simulator.

## How it showed

A replica whose clock was 40 days ahead lost its peers and became the leader. The log's time followed it, for good.

## Cause

The other replicas' statements expire, and the log alone cannot tell a wrong clock from a long outage.

## Fix

`ClockLimiter` keeps an upper bound on each peer's clock, and advances it with the monotonic clock. A replica that is
over 2 s ahead of all of them states the highest instead, and logs a warning. The bounds come from statuses or, after a
restart in isolation, from new statements in the log.

## Options and remainders

A replica that starts while no other runs has nothing to compare its clock with.

## Cost

Eight bytes per status. If all peers that a replica has known were behind when they stopped, its log stays behind until
it restarts or a peer returns.

## Tests

`LogTimeRecoveryScenario.WithoutLiarsAnIsolatedLeader*`.
`LogTimeRecoveryScenario.WithoutLiarsALoneReplica*` shows the remainder, and is expected to fail.
