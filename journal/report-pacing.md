# Who gets a report at once, and where the node links run

**Problem.** A batch took 39 packets: 5 writes, 30 reports and 4 runs of MACs. An acknowledgment needs the leader and two followers,
so 12 of the 39 delayed the others, and so did each further subscriber: 32 of them raised p99 to 1.2 s. The leader got its report
fifth, and two nodes sent it bytes that it had just written. [An earlier design](spare-followers.md) let the leader name the spare
followers by counting MACs; it went with the old ingress.

## Design

| Question | Options | Choice |
|---|---|---|
| Which followers are prompt | Those whose MACs arrive first; the leader's next two connected successors | The successors. Four equal followers have no stable first two, and the next leader is then never behind |
| When a spare must be prompt | Its peers' echoes lag; the ingress says so | The ingress, after it has needed the spare's MACs for 4 ms. That also covers a slow or distant follower. Wrong MACs are not detected, and cost at most 1 ms |
| Which subscribers are prompt | None by default; all by default; the oldest two, and those that ask | The last. An existing engine and its standby keep their latency, and `tail` cannot take it from them |
| When a batched report leaves | On a timer; right after a prompt report | After a prompt report from 0.8 ms on, and at 1 ms otherwise. One in each round, so a write waits for at most one |
| The leader's bytes | From two nodes; from its own queue | Its own, if a node that granted it the epoch shows the decided digest |

A batch now takes 27 packets with one subscriber, plus 12 a millisecond for the spares. The remaining nine above the minimum of 18 are the
fifth node's write and reports, and the subscriber's. Without the fifth node a commit would wait for the slowest of four, not the fourth of five.

## Figures

`peak` in memory on an idle 32-core AMD EPYC machine, three rounds of 2.5 s that alternated with 5 s of `308cd93`. Commit `7e08c912` has the
switches and the script. Each row changes one thing from the second. The first 100 ms of every run had [a spike](#the-first-100-ms) that
decides the p99 of so short a run, so the table has the p99 of the median 100 ms window, in µs. An asterisk marks steal above 0.8%.

| Variant | p50 | p99 of the median window | Server cores |
|---|---|---|---|
| `308cd93` | 281, 319*, 283 | 489, 716*, 532 | 16.0 |
| Ingress shards and paced reports, batches 100 µs apart | 237, 261*, 256 | 487, 720*, 585 | 14.6 to 15.4 |
| No spare followers | 270*, 237, 255 | 1,056*, 376, 516 | 15.8 |
| **Batches 50 µs apart** | 274, 200, 205 | 724, 362, 391 | 14.7 |
| 4 I/O threads instead of 6 | 295, 350, 346 | 647, 733, 733 | 12.9 |
| Node links on the core thread | 461, 477*, 475 | 724, 942*, 966 | 15.1 |
| The same, 60 µs | 494, 414, 430 | 765, 692, 856 | 14.6 |
| The same, 70 µs and 4 I/O threads | 393, 385, 395 | 708, 651, 655 | 12.7 to 13.7 |
| The same, 70 µs, and the leader's report third | 463, 342, 397 | 802, 598, 606 | 15.2 |

- Spare followers save one core and, by themselves, no latency, as twice before. They shorten a node's round from six sends to four.
- With that, a shorter batch interval gains a fifth of the median in two rounds of three, and loses in the first, which had 0.56% steal.
  [It had gained nothing](node-datagrams.md#the-batch-interval-again) before.
- **Wrong guess:** that the shards had freed the core thread enough to serve the node links, which would have left four I/O threads enough.
- The position of the leader's report was varied only in that slow layout, together with the interval, so its effect is not known. The leader is first.
- Not built: `sendmmsg`. Each link has its own connected socket, and the call would save only the entry into the kernel.
- Not built: bytes from one node instead of two. Every fifth quorum lacks that node, and the follower would wait for it or read.
  The leader's own bytes were not measured by themselves.

**12 cores at this latency are not reached.** The leader's core thread, two followers and five memory nodes poll, and the spares take 0.7.
That leaves three I/O threads, and four already add 90 µs.

## Clock statements

A profile of `308cd93` showed libsodium on the replicas' core threads every 500 ms, and windows with a p99 of 1.3 and 2.5 ms at two of those
times. The five replicas state their clocks together, the leader checks each signature before it proposes it, and every replica checks it again:
by the roofline 0.9 ms, twice a second. While orders flow, the statements are now 1 ms apart. That gain was not measured by itself.

## The first 100 ms

p99.9 had doubled between `b1a8ac1` and `308cd93`. In all three runs of `308cd93` above, the first 100 ms of the load had a p99 of 6.0 to 8.6 ms,
and no later window exceeded 2.3 ms. So the start of the load decides the p99.9 of a short run (3.9 to 5.2 ms here). At `7e08c912` that window had 10 to 19 ms.

A log of every iteration of a polling loop that took over 0.6 ms showed mostly generator threads, preempted or busy, around the start of the load.
Its resolution of a second does not separate that from the clients' connecting. Threads that wake together share cores until they claim their own, and
[a backlogged thread did not claim one](busy-polling.md#polling-in-proportion-to-the-load). That could explain only the rise after `308cd93`.

**The commit before `308cd93` that raised p99.9 was not found.** The clock statements and their checks are the same at `b1a8ac1`, and a profile showed no other
periodic work under load. The next step is the first window of `b1a8ac1`, and then a bisection on that one figure. The window's cause [was found later](datagrams.md#when-the-socket-opens), and is gone.
