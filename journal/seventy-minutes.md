# The main job for 70 minutes

**Question.** Does the p99 of `peak_all_day` with 1 GiB of retention stay where a run of 90 s puts it, and do RSS and disk use stay
flat, with the scrubber running and the history index at its limit? Do `verify`, `backup` and a tighter rule at most double p99?
The run needs 32 cores that nothing else uses for over an hour, so it takes one separate machine.

**Answer.** Nothing drifts. The median window of 30 s has a p99 of 1.55 ms, and 1.04 ms without steal. **Over the whole run, p99 is 18 ms**, because of
three episodes. One was a bug in `verify`, which is fixed. The full index was not measured.

## Method

One run of `45b90f5f` on a 32-vCPU AMD EPYC virtual machine, with default tuning, and 5 + 5 nodes on one virtual disk. `fenceline-bench --cluster` ran
the workload as 140 phases of 30 s. A script read every node's metrics, RSS and disk use, and the steal, every 10 s. The benchmark keeps about 5 bytes per
order, and ended at 6.7 GiB. Its final replay reads only retained history, so its live subscriber checks most orders.

All 1,260,001,045 orders were acknowledged and delivered, with no violation, no leader change and 19 aborts. Back-pressure held 218,211. The nodes took
16.4 cores, the scrubber of the first memory node completed 65 passes, and a final `verify` passed.

## Over time

Latencies are in ms: the median of 20 windows, with the range. Sizes are in MiB, of the largest node at the end of the row.

| Minutes | p50 | p99 | p99.9 | Steal, % (worst window) | Replica | Memory node | Disk |
|---|---|---|---|---|---|---|---|
| 0 to 10 | 0.59 | 1.9 (0.82 to 102) | 3.7 | 0.7 (2.4) | 875 | 130 | 1,227 |
| 10 to 20 | 0.59 | 1.7 (1.0 to 4.0) | 3.4 | 0.4 (1.4) | 875 | 130 | 1,227 |
| 20 to 30 | 0.58 | 1.9 (0.89 to 36) | 3.9 | 0.5 (2.0) | 875 | 130 | 1,227 |
| 30 to 40 | 0.58 | 1.5 (1.1 to 818) | 3.3 | 0.3 (0.8) | 895 | 130 | 1,227 |
| 40 to 50 | 0.55 | 1.2 (0.73 to 122) | 3.3 | 0.7 (12) | 895 | 130 | 1,227 |
| 50 to 60 | 1.01 | 5.6 (1.1 to 66) | 18 | 2.8 (13) | 907 | 130 | 1,227 |
| 60 to 70 | 0.59 | 1.1 (0.81 to 4.4) | 2.8 | 0.3 (1.9) | 908 | 130 | 1,227 |
| **All orders together** | 0.59 | **18** | 96 | 0.8 | | | |

The replicas grew only in steps, at the episodes below: the leader by 34 MiB, and the followers from 713 to 784. p99 follows the steal, not the time:

| Steal of the window, % | Windows | p99 |
|---|---|---|
| Under 0.1 | 35 | 1.04 (0.73 to 6.6); 1.06 in the first half of the run, and 1.04 in the second |
| 0.1 to 0.3 | 44 | 1.4 (1.1 to 36) |
| 0.3 to 1 | 41 | 2.0 (1.3 to 818) |
| 1 to 3 | 13 | 4.7 (3.5 to 102) |
| Over 3 | 7 | 47 (26 to 122) |

| Minute | Episode | Cause |
|---|---|---|
| 8 | p99 of 102 and 22 ms | `verify`; see below |
| 36 | p99 of 818 and 304 ms, and the longest wait, 1.47 s, at 0.4% steal | The leader logged waits of up to 368 ms for the writes of all memory nodes, which share the disk. Why it stalled is unknown. |
| 49 to 54 | p99 of 26 to 122 ms | 3 to 13% steal |

Two more windows had a p99 of 36 and 87 ms with little steal, and were not analysed. From minute 17 on, a stall of 20 to 40 ms often came at the same
point of a cycle of 120 s, and coincided with nine of the aborts. No timer of the nodes has that period. **Wrong guess:** a pause of the whole machine; a process
that woke every 2 ms saw none. One sample showed the kernel's block worker busy at that time, and the cause is unknown.

## Commands beside the load

Each ran once. p99 is that of the windows of 30 s, in ms.

| Command | Duration | p99 before | p99 during | Steal, % | Most disk use, MiB |
|---|---|---|---|---|---|
| `backup` to the same disk | 28 s | 1.6 | 1.7 | 0.3 | 1,292 |
| Retention tightened to 128 MiB | 60 s to free the space | 1.8 | 1.9 and 2.2 | 0.5 and 0.9 | |
| `verify` | 56 s | 1.1 | 2.0, **102**, and 22 afterwards | 0.8 to 1.4 | **2,141** |
| `verify` at `5bf85be0`, in a run of 120 s | 22 s | 0.94 | 1.02 | 0.02 | 1,227 |

In the first `verify`, each node served 2.1 GB for a history of 1.0. Once a node had trimmed the snapshot's tail, the reader requested a new stream for each
reply. Its retention hold then hardly advanced for 29 s, so no segment was recycled, and the nodes created and later removed 900 MiB each. `f4234c06` streams the
tail once. The earlier measurement of `verify` had ended it after 4 s, before it reached the tail.

That whole run of `5bf85be0` had a p50 of 0.53, a p99 of 0.95 and a p99.9 of 1.8 ms, no abort, and a longest wait of 11 ms.

## The full index

**Wrong guess:** that a smaller checkpoint interval fills the index. Under 1 GiB it holds about 30 checkpoints. With `checkpoint_interval_bytes` at 128 KiB it
stayed near 780, because each interval then takes 1.4 MB of history. That run of 90 s had a p99 of 59 ms at 2.9% steal, so the long run kept the default.
`tools/disk_bench/maintenance.py aged` did not finish within the 140 s that it was given. [index-pages.md](index-pages.md) has the only figures at 4,096.
