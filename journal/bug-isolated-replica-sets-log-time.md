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

## A replica that starts alone

It had nothing to compare its clock with, and imposed it. The memory nodes run whenever the log commits, so a `PingReply` now states its node's
clock. Until a replica knows a peer's clock, it pings the nodes every 500 ms, and the median of a majority's replies limits its clock.
It proposes nothing before the first such sample. The median keeps a memory node on the replica's own host from confirming the wrong clock.
The state machine is unchanged, so stored histories replay as before.

## Cost

Eight bytes per status and per `PingReply`, which changes the wire protocol. If all peers that a replica has known were behind when they stopped, its log stays behind until
it restarts or a peer returns. A lone replica's log stays behind while the clocks of most memory nodes that answer it are, and follows a
clock that is ahead if over half of them share it. Later fixes: [the lower median](bug-median-of-two-sets-log-time.md), [samples from the log](bug-late-peer-lifts-clock-limit.md).

## Tests

`LogTimeRecoveryScenario.WithoutLiarsAnIsolatedLeader*`. `LogTimeRecoveryScenario.WithoutLiarsALoneReplica*` and
`LoneReplicaScenario.OneMemoryNode*` were 40 days ahead without the samples.
