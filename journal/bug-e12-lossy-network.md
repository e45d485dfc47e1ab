# E12: orders wait over 5 s under packet loss

Found by the black-box check on separate machines ([failures 9 and 10](multi-machine.md#every-run)).

## How it showed

`fenceline-machine-emulator` drops 1% of each host's packets and delays the others by 5 ms, at an MTU of 1,500 and with BBR.
200 clients offer 30,000 orders/s for 20 s, on 4 cores in all. No node fails.

| Commit | Longest wait of an order, by run | Final term |
|---|---|---|
| `b1a8ac1` | 11.5 s, 3.8 s | 9, 4 |
| `b56960b` | 16.7 s, 10.6 s, 10.5 s | 11, 11, 11 |
| `b1a8ac1`, without loss | 0.3 s | 0 |

Reads took under 2 s and subscribers continued, as in failure 9. The restart of four replicas was not tried.

With 2,000 clients, 2% loss and 10 ms, an order waited 41 s and 824 leases expired. In that run the checker also reported a
`read_order_history` that timed out after 69 ms of its 60 s. That was probably [an expired lease](bug-early-history-timeout.md).

## Cause

A loop of the kind that L3 describes. Under this loss a TCP link carries 2 to 3 MB/s, and the load needs 2.3 MB/s. Once a second, we
sampled the metrics, and twice the sockets. The first leader change came after 5 s of normal trading. From then on there was one a second, and
the log carried a third of the load, with 600 KB unsent in each of the leader's sockets.

1. Followers required `min_leader_bytes_per_second`, 15 MB/s, although they could not have sent that either. The doubling that lowers
   this rate takes three leaders for each step.
2. The windows are sized for that rate. Here they took over 500 ms to commit, so clients timed out and moved.
3. Each relay and each change of the round resent all bundles, and the leader proposed most of these copies.
4. From 1 s of overload on, each follower sent 1 MB/s of padding to each memory node, whether or not the last had arrived.

## Fix

1. The padded ping starts after 100 ms of delay. Its excess over the time at the minimum rate lowers the required rate and lengthens the allowed turnaround.
2. A follower's window shrinks with the required rate.
3. `ProposedBundles` keeps the last two windows of each ingress. The leader drops a copy if its sender will see the proposed one decided, in order.
4. The padding takes at most an eighth of the time.

On 4 idle cores, the longest waits of three runs were 1.6, 1.7 and 1.5 s, without a leader change. With a first version, on cores that builds
saturated, they were 3.8 and 5.4 s.

## Failed attempts

These ran in the simulator, with all replicas' links limited and two to three times their capacity offered.

| Allowance | Result |
|---|---|
| Twice the excess, less the memory round trip | 8 leader changes in 12 s at 2.5 MB/s. The padding itself inflates that round trip |
| Three times the excess | None at 2.5 MB/s, but 4 at 6.7 MB/s, where the followers' windows dominate the queue |
| Also up to one batch at the minimum rate for each replica (chosen) | None from 2.5 to 10 MB/s, 2 at 1 MB/s, and 4 at 13 MB/s |

The case of 13 MB/s was fixed later, under [E22](bug-e22-correct-leader-deposed.md). A limit on the leader's undecided bytes by the commit time was not
built: it cannot tell a queue from slow disks without draining the pipeline.

## Cost

On a network that is slow for the followers too, a lying leader can add up to 800 ms and stay. The leader keeps up to 4.5 MB of
proposed bundles for each ingress, and normally 750 KB.

`peak` ran alternately on two commits, on an idle 32-core machine, without a violation. `cda0ae3` also has the wait for a current log time and the
memory nodes' statements of the replicas' keys.

| Commit | p50, ms | p99, ms |
|---|---|---|
| `b1a8ac1` | 0.79, 0.81, 0.78 | 1.60, 1.57, 1.54 |
| `cda0ae3` | 0.78, 0.78, 0.80 | 1.57, 1.40, 1.56 |

## Tests

`overload/loss_delays_orders`; `SlowNetworkAtScale.OverloadAtASixth*` and `SlowNetworkAtScale.OverloadAtHalf*`, which have 5 and 6 leader changes without
the fix; `ProposalQueueTest.DropsResentBundles*` and `ProposalQueueTest.DropsARelayedCopy*`.
