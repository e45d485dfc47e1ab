# E17: clients wait over 5 s while all disks are slow (open)

Found by the black-box check on separate machines ([failure 5](multi-machine.md#what-failed)).

## How it showed

A preloaded library disables Linux AIO, and limits each memory node to 100 writes a second for 10 s. There are 2,000 clients, and 4 cores in all.

| Commit | Bytes per write | Orders/s offered | Longest wait of an order |
|---|---|---|---|
| `b1a8ac1` | 256 KiB | 150,000 | 2.1 s |
| `b1a8ac1` | 64 KiB | 300,000 | 12.7 s |
| `b56960b` | 64 KiB | 300,000 | 12.4 s |
| `b1a8ac1` | no limit | 300,000 | 2.1 s |

Each row is one run. The failing rows limit the bandwidth to 6.6 MB/s, which may be harsher than the original fault.

## Causes

1. **The bundle windows fed themselves.** A window is what its ingress commits in four durable round trips, and on saturated disks a round trip
   includes the windows. In one real run, a commit grew from 0.3 to 2.5 s. Every request then timed out, and one quiet client had no acknowledgment for 12 s.
2. **A memory node could answer no sync.** Each `SyncRequest` replaced the pending one of its link. In the simulator, one measurement of the round
   trip lasted for the whole fault of 10 s. That hid cause 1, and kept windows small where they had to grow. A leader is not accountable meanwhile.
3. **A busy client's backlog exceeds 5 s of its fair share**, as in [E16](bug-e16-accepted-orders-beyond-capacity.md).

## A reverted fix of causes 1 and 2

Cause 1 was [fixed later](ingress-shards.md#where-the-leaders-core-thread-then-spent-its-time). **Causes 2 and 3 are open.** With syncs answered, a client got 1.6 fair shares in `LivenessTarget.ClientWithLargeOrdersGetsAFairShare`, probably
because a larger window empties the ingress's fair queue. The fix did not end the waits either, so it was undone. It is `a1f275c`.

A window covers at most 250 ms, or half of a longer `ingress_timeout`. A node keeps a link's oldest sync request beside the newest.
One simulated run each, with 2,000 clients that offer 300,000 orders/s for 10 s:

| Disks | Variant | Million orders | Moves | Longest time without an acknowledgment | Longest wait |
|---|---|---|---|---|---|
| 6.5 MB/s | Before | 1.43 | 4,390 | 3.7 s | 8.6 s |
| | Syncs answered | 1.27 | 4,345 | 6.7 s | 9.8 s |
| | **Both** | 1.35 | 5,045 | 3.5 s | 9.1 s |
| 40 ms | Before | 2.78 | 2,634 | 0.5 s | 0.8 s |
| | **Both** | 2.88 | 1 | 0.3 s | 0.5 s |
| 80 ms | Before | 1.59 | 4,584 | 3.1 s | 8.6 s |
| | Syncs answered | 1.82 | 2,704 | 4.0 s | 6.2 s |
| | **Both** | 1.56 | 4,425 | 3.5 s | 9.2 s |

The last rows show the cost: where the disks' latency is the limit, larger windows would carry more.

## Failed attempts

**Wrong guess:** that the moves cause the long waits. In a simulation with a timeout of 30 s, no client moved, the log took 4% more orders, and the longest
wait was still 9.6 s. Staying at an ingress while w replicas report delays left 3,974 of 4,863 moves. Adding the scheduler's
whole round to the reported delay left 4,594. Neither shortened the longest wait, and both were dropped.

## Tests

`WatchTest.LaterSyncRequestsDoNotPostponeTheFirstReply` shows cause 2, and is expected to fail. `SlowDiskAtScale.SaturatedDisks*` had a quiet client's median of 377 ms with the fix, and fails with
1,512 ms if only cause 2 is fixed. `overload/slow_disks_starve_clients` is still expected to fail. Its only run with the fix was on an overloaded machine, with a wait of 15.9 s.
