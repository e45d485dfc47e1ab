# E25: memory nodes do not limit a replica's request rate (open)

Found by [a review](review.md).

## How it showed

In the simulator, two lying followers ask every memory node for up to 1,000 registers each millisecond, for 2 s. The memory nodes have
1 Gbit/s. The median latency of correct clients rises by 36 ms. The leader stays, and `check_promises` reports nothing.

This shows a slowdown, not an unbounded queue. Floods that exhaust a node's processor or disk were not tried.

## Cause

`ReadService` bounds each link's queue and backlog, but not its rate. Reports to correct replicas share the network interface with the replies.

## Fix

None attempted. A limit must still let a correct replica catch up faster than the log grows.

## Tests

`ReadFloodAtScale.TwoFloodingFollowersDelayNoOrder`, which skips itself on a leader change or over 10 ms of added latency.
Its first version passed because the replies were empty; it now checks their size.
