# E25: memory nodes do not limit a replica's request rate (open)

Found by [a review](review.md).

## How it showed

In the simulator, two lying followers ask every memory node for up to 1,000 registers each millisecond, for 2 s. The memory nodes have
1 Gbit/s. The median latency of correct clients rises by 36 ms. The leader stays, and `check_promises` reports nothing.

This shows a slowdown, not an unbounded queue. Floods that exhaust a node's processor or disk were not tried.

## Cause

`ReadService` bounds each link's queue and backlog, but not its rate. Reports to correct replicas share the network interface with the replies.

## Fix

One attempt failed. A node answered a link's next read only once that link had no backlog, which needs no rate limit.

| Simulated socket buffer | Added latency with the attempt |
|---|---|
| 64 KiB, as in the test | 3 ms |
| 4 MiB, to which Linux grows it | 69 ms |

It passed the test only because of the small buffer, so it was reverted. A node would have to bound the bytes that the kernel and the network hold, for
all four links of a replica and for their watches too. A plain rate limit was not tried: it slows the replays of correct replicas.

## Cost

None, since the attempt was reverted.

## Tests

`ReadFloodAtScale.TwoFloodingFollowersDelayNoOrder`, which skips itself on a leader change or over 10 ms of added latency.
Its first version passed because the replies were empty; it now checks their size.
