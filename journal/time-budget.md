# Where the time goes

`tools/time_budget/time_budget.py` runs a workload and prints these tables. Latencies come from the benchmark and from the nodes' own histograms. A thread's time comes from 2 s of `perf`
at 1 kHz, classified by symbol. All nodes, the clients and the checker share one 32-vCPU AMD EPYC machine and one disk. Each table is one run, so a "machine" below is a process.

**A borrowed machine** was to show at which rate each thread saturates. It had 15 to 23% steal and a p50 of 80 ms at 1,000,000 orders/s, so it was given back after five runs. Separate machines have
a round trip of 2 to 4 ms, and cannot show these latencies.

## The main job, at full size

`peak_all_day.json --retention-bytes 1GiB`: 300,000 orders/s from 2,000 clients for 90 s on disk, with the code of `2aeb1509` and 0.01% steal.

| | p50 | p99 | How it is counted |
|---|---|---|---|
| Measured | 709 µs | 1,376 µs | Scheduled send to verified acknowledgment |
| Limit | 470 µs | 900 µs | Half of the batch interval (50), five message delays of 11, and the rest of the sync in flight plus the order's own: 1.5 syncs of 245 at the median, and one median and one p90 sync after a whole interval, plus an estimated 120 of sends, at p99. A skeleton without fault handling measured 532 and 901 |
| Ratio | 1.5 | 1.5 | |

| Phase, in µs; nested phases are indented | Half | 90% | 99% | 99% on the fastest and the slowest node |
|---|---|---|---|---|
| Schedule to acknowledgment | 709 | 979 | 1,376 | |
| · Schedule to `submit` | 1 | 9 | 45 | |
| · At the ingress, entry to MACs | 649 | 900 | 1,307 | |
| · · Bundle to decision | 522 | 752 | 1,109 | |
| · · · Write to a node's report | 476 | 722 | 1,103 | 1,075 and 1,121 |
| · · · · One sync | 246 | 384 | 611 | 604 and 616 |
| · · Decision to a prompt follower's MACs | 38 | 90 | 146 | The two spare followers take 1,190, and no order waits for them |
| Schedule to the subscriber | 635 | 885 | 1,237 | |

| Busiest thread, % of its time | Computing | Of that, cryptography / copying | In the kernel, mostly sending | Waiting: polling | Cores of work, all such threads |
|---|---|---|---|---|---|
| Leader's core | 58 | 4 / 5 | 1 | 41, for reports | 0.6 |
| Leader's I/O (6) | 14 | 3 / 1 | 43 | 43, for packets | 3.0 |
| Follower's core (4) | 27 | 8 / 2 | 15 | 58, for reports | 1.6 |
| Memory node (5) | 20 | 8 / 2 | 32 | 48, for the disk and for writes | 2.1 |
| Generator (8) | 19 | 4 / 0 | 32 | 49, for the schedule | 3.3 |

**Orders wait for the disk.** Two thirds of the median and four fifths of p99 lie between the write and its report, which is two syncs. No thread is above 60%, and the five nodes are equal within 5%.
The long tail, from 90% to 99%, is 400 µs, and 380 of those are in that phase: a slow sync of the one device delays all five nodes together, so no quorum avoids it.
What stands in the way of a lower figure is that device, on which [two writes in flight are no better](disk-writes.md). Nodes with their own disks would wait for the fourth of five independent syncs.

## At the limit: 2,000,000 orders/s from 10,000 sessions

`sessions_2m.json` in memory, where no order waits for a sync. [two-million.md](two-million.md) has the changes between the two runs. The first ran for 7 s with clients kept at the leader where possible, at 0.8% steal.
The second ran for 10 s at 6% steal; a quiet run of that code without `perf` had a p50 of 5.6 and a p99 of 35 ms.

| Half / 90% / 99%, in ms; for nodes the median one, and the slowest one's 99% | `aad0955f`: 1,790,000/s | `2aeb1509`: 1,980,000/s |
|---|---|---|
| Schedule to acknowledgment | 161 / 860 / 2,139 | 31 / 127 / 344 |
| · Schedule to `submit` | 0.1 / 0.5 / 1.4 | 0.2 / 0.7 / 3.4 |
| · At the ingress, entry to MACs | 82 / 400 / 1,696; 4,099 | 17 / 77 / 259; 444 |
| · · Bundle to decision | 52 / 154 / 195; 799 | 6 / 28 / 49; 81 |
| · · · Write to a node's report | 0.9 / 2.2 / 5.5; 7.5 | 2.9 / 8.7 / 19; 20 |
| · · Decision to a follower's MACs | 27 / 84 / 133; 2,718 | 1.7 / 12 / 42; 172 |
| Schedule to the subscriber | 69 / 751 / 2,038 | 98 / 204 / 354 |

| Busiest thread: % computing / kernel / waiting (cores of work) | `aad0955f` | `2aeb1509` |
|---|---|---|
| Follower's core | **83 / 17 / 1** (4.0) | 79 / 1 / 21 (2.9) |
| Follower's I/O | 15 / 16 / 70 (0.9) | 41 / 39 / 20 (3.0) |
| Leader's core | 76 / 2 / 23 (0.8) | 76 / 1 / 23, of which 20 without a processor (0.8) |
| Memory node | 43 / 20 / 38 (2.7) | 39 / 23 / 38 (2.8) |
| Subscriber | 65 / 7 / 28 (0.7) | **87 / 10 / 3** (1.0) |
| Generator | 76 / 20 / 3 (5.7) | 84 / 14 / 2 (7.7) |
| Checker | 97 / 1 / 3 (1.4) | 75 / 8 / 17 (2.0) |

The limit for this design on this machine is a p99 of 6 to 8 ms, [the interval at which the entries fit one thread](two-million.md#the-roofline). The quiet run is about five times that.

- **Before, the machines were busy.** The followers had no idle time, and the slowest fell seconds behind. They now have less to do.
- **Now the last orders are those of a transient.** A thread at 80% needs four times a stall's length to recover, so the start of the load, each checkpoint and any steal set p99. The last ingress is the one with the most clients.
- **What stands in the way** is 22 cores of work on 29 polling threads, of which the clients and the checker are 10, and one thread that applies the log in each replica and subscriber.
  The subscriber's is the fullest, and nothing slows the clients for it: it was 1.2 s behind at p99 in the quiet run.

## The release

The commit path is as above, except for [the first 100 ms](datagrams.md#when-the-socket-opens), so the tables were not repeated. [docs/performance.md](../docs/performance.md) has the release's runs.

| Run | p50 / p99 | Limit | Ratio |
|---|---|---|---|
| The main job, median of seven | 0.79 / 1.63 ms | 0.47 / 0.90 | 1.7 and 1.8 |
| Its last 50 s, on recycled segments: the median 100 ms | p99 1.1 to 1.3 ms | 0.90 | 1.3 |
| `peak` in memory | 0.22 / 0.40 ms | p99 0.17, the skeleton's, on a machine where 0.3.0 had 0.29 instead of 0.44 | about 1.5, scaled by that |

- **The first 30 s cost a quarter.** New segments need their prewrites, and the median 100 ms has a p99 of 1.4 to 2.0 ms until recycling starts.
- **Two of seven runs stalled** for 197 and 334 ms, with under 0.2% steal. Both followed runs of 0.3.0 on the same disk, whose deletion keeps the device busy with discards for seconds. That is only a guess:
  four runs that sampled the device every 20 ms had no stall to explain. After each stall 1,000 to 2,500 clients left the leader, which adds a message delay until they return.
- **A quiet market trades cores for latency.** `7e08c912` took 2.3 cores, at 0.36 to 0.49 ms more p99 than 0.3.0. The release takes 4.7, at 0.28 more. Each memory node now polls half of the time, and on disk
  nearly always, probably since a round's duration counts as traffic. So either target can be met, and no build has met both.
- **Offered 5,000,000/s, 16 clients get 2,950,000.** Release 0.3.0 got 2,090,000 in alternating runs on such a machine, so it is no regression. In one profile the replicas' core threads were under half busy. The bound is not established.
- **At 1,200,000/s on own links**, a profile had the eight generator threads at 78 to 90%, the leader's core thread at 74% and the memory nodes at 50 to 65%.
