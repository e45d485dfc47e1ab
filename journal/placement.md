# Placement, threads and bursts on one machine

Unless stated, a figure is from one or two runs of 2 to 3 s at `peak` with memory durability, in µs.

## Clients on the leader, or spread evenly

| Placement | p50 | p99 | Server cores |
|---|---|---|---|
| On the leader, 5 I/O threads | 205 to 215 | 400 to 490 | 15 |
| Spread | 355 to 390 | 640 | 19 |
| Spread, 8 sleeping threads per replica | 1,100 | 5,000 to 22,000 | 17 |
| Spread, 8 polling threads per replica, which exceeds the cores | | 11,000 to 432,000 | |
| 0.1.0 | 305 | 745 to 860 | 16 |

The spread adds a message delay. So the leader attracts the clients while its commits are fast, and a follower uses a
quarter of the threads. Batch intervals of 50, 75 and 100 µs did not differ: a memory node is saturated by its six
TCP sends per batch.

Two mistakes on the way: standby handshakes after a client became ready disturbed the first second, and a storm of session
openings passed for overload and spread the clients for 10 s.

## Checkpoints

Hashing a checkpoint in steps shortened the spikes but did not remove them. About every 0.9 s, latency reaches 2 to
10 ms. With 15,000 clients a checkpoint has 5 MB and the spikes last 15 to 40 ms: p99 is 9,000 to 12,000, although the
median window has 634. Staggering the memory nodes' requests for the state is untried.

## Bursts

`news_burst` and `few_clients_2m` have a worse p99 than in 0.1.0. My guess was that the ingress's submission interval
rises too slowly. So a client was made to wait an eighth of its oldest order's age between partial entries.
Three runs each, in ms:

| p99 | With that rule | Without |
|---|---|---|
| `few_clients_2m` | 246, 180, 375 | 302, 151, 348 |
| `news_burst` | 136, 126, 120 | 133, 125, 115 |

It gained nothing, and in the simulator it caused a leader change, so it was dropped.

The simulator shows the same transient when `peak` starts on an idle leader with a small machine. Over the first 0.7 s:

| Variant | p99 (ms) |
|---|---|
| As built | 245 |
| The rule above, with an eighth; with a half | 184; 169 |
| Steps up to 8 times larger, and smoothing over 2 periods instead of 8 | 227 |
| Both changes, with 32; 128; 512 hints per period | 172; 186; 189 |

In every variant the interval stayed below 1 ms for the first 150 ms, while orders already waited. The queue is therefore
in front of the core, where the commit time does not show it. A signal from the receive queue is the next design to try.

The p99 was still 107 ms after 2 s. By the code, a client that had followed the leader's hint while idle ignored its later
hints unless it had once had an answer within 8 ms. Such a client now follows one more hint, and the p99 falls to about 20 ms
after 2.4 s. The code without this change was not run for that long.

In a profile of `few_clients_2m`, the kernel dropped no datagram. The largest cost was its zeroing of fresh pages in the
nodes, at 4% of the machine. Throughput halves from 0.1 to 0.5 s, and the clients leave the leader.

The page faults were the cause; see [heap.md](heap.md#never-map-never-return).

## After the page faults

One run has phases of 300,000, 2,500,000 (for 40 ms), 600,000 and 1,200,000 orders/s. Pairs are p50 and the p99 of the median window, in
µs, from single runs with 0.1 to 0.6% steal. Each row includes the kept ones above it.

| Change | 600,000/s | Burst, p99 | 1,200,000/s |
|---|---|---|---|
| Acknowledgments skip two objects of their link | 651 / 1,294 | 17,957 | 4,063 / 9,961 |
| Dropped: an interval of 4 times the event loops' round time | 831 / 1,720 | 22,020 | 3,965 / 12,517 |
| Dropped: that, and each round empties the socket and the send queue | 1,606 / 3,310 | 55,312 | 10,813 / 61,342 |
| The interval is updated every 1,000 submissions; limit 400,000/s | 680 / 3,391 | 16,712 | 2,753 / 8,012 |
| 6 I/O threads, 6 or more sends a round, one hand-over to the core per round | 455 / 1,417 | 18,874 | 2,097 / 4,243 |
| The limit back at 500,000/s, and resident heaps for the I/O and generator threads | 537 / 1,032 | 16,253 | 2,146 / 5,882 |

**Wrong guess:** that the servers limit a burst. A log of each thread's rounds showed generator rounds of 2 to 5 ms while the ingress got only
330,000 submissions a second. A generator thread spends about 18 µs on each exchange of a client whose state is not in its cache, and an
eighth of its time on drawing the schedule. With Zipf clients, a limit of 400,000/s needs an interval of 1 ms at `twice_peak`, which is then the p99.

`few_clients_2m` had 823 / 1,376 at 500,000 entries a second, 446 / 799 at 200,000 and 549 / 1,311 at 100,000. So a large submission now counts
up to 2.5 times: 379 / 672.

A signal from the receive queue does help where the machine is too small for the limit. In the simulated small machine, with the
age of the last datagram added to the commit time, the followers' delay meters stay at 0 instead of reaching 455 ms, and p99 is 9 ms after
1.25 s. Smoothing over 20 to 320 ms changed little. Without the signal, only a tenfold slower decrease of the interval was stable.

## 15,000 clients

| Change | p99 (µs), single runs |
|---|---|
| After the page faults | 25,690 and 82,313 |
| The leader attracts 400 clients a second instead of 6,400; a checkpoint is copied, then encoded and sent in steps; node datagrams | 1,548 |
| Heartbeats of client links get a random phase | 420 |

The hints had caused thousands of handshakes when the hold-down ended. Links that had opened in one long round sent their heartbeats in
one round too, which stalled a generator for up to 64 ms. The three changes of the second row were not measured apart.
