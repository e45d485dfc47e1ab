# Disk writes

## Problem

With `durability = "disk"` every commit waits for a sync on four of five nodes, and the target allows twice
the p99 of five bare write-and-sync loops. A record waits for the sync in flight and then for its own, so
two syncs are the roofline of any group commit on a device that serializes flushes.

The sections follow the order of the work; those from [background prewrites](#background-prewrites) on
amend "the last design".

**The figures of the first two sections are noisy.** Compilers, simulators and other clusters shared the machine and its disk
(load average 10 to 55). The p50 order was repeatable; the p99 mostly was not.

## Single calls

12,800-byte writes back to back, p50 in µs, two runs on an almost idle machine:

| Method | 1 loop | 5 loops |
|---|---|---|
| direct, `O_DSYNC`, prewritten | 140, 164 | 609, 438 |
| direct, `O_DSYNC`, only allocated | 209, 234 | 770, 668 |
| buffered, `O_DSYNC`, prewritten | 349, 169 | 380, 397 |
| io_uring, direct, `O_DSYNC`, spinning without a yield | 3,982, 3,994 | 301, 317 |

io_uring spent 15 µs (p99 about 100) in the submit call, on what would be the core thread. Its 4 ms with one
loop looks like a completion worker queued behind the spinning thread for a scheduler tick. Worker threads
won because they also run where io_uring is disabled.

## The store

`fenceline-disk-bench --target disk --rate 30000 --record-bytes 900 --seconds 2`, five stores, three
alternating runs at load 40 to 54. Each row changes one thing from the second.

| Variant | p50 µs | p99 µs |
|---|---|---|
| bare loops | 378, 408, 320 | 1,345, 853, 695 |
| direct, 512-byte blocks, 1 sync in flight, 256 KiB prewrites | 1,151, 849, 780 | 6,797, 4,636, 4,434 |
| 2 syncs in flight | 1,237, 1,049, 1,045 | 6,261, 3,187, 17,135 |
| 4 syncs in flight | 1,485, 1,509, 1,480 | 6,357, 4,306, 6,609 |
| buffered | 822, 742, 798 | 7,055, 2,291, 10,680 |
| 4 KiB blocks | 897, 877, 894 | 10,240, 2,493, 4,424 |
| no prewrites | 966, 1,063, 1,069 | 3,530, 1,954, 4,321 |
| **64 KiB prewrites** | 771, 959, 854 | 2,834, 2,141, 6,997 |
| 1 MiB prewrites | 768, 706, 799 | 4,201, 5,127, 6,662 |
| unsynced prewrites | 971, 892, 808 | 12,011, 4,591, 10,635 |
| all prewritten before the run | 829, 776, 814 | 1,600, 2,472, 2,534 |
| no yield in the polling loop | 1,078, 993, 959 | 6,451, 22,907, 5,550 |

- **Syncs in flight: 1.** The first default was 2, on the guess that overlap hides the wait. It was wrong
  here even for one store (p50 563, 682 and 931 µs for 1, 2 and 4).
- **Prewrites: 64 KiB.** They save 150 to 240 µs at the median and double the bytes written. A commit that
  meets one waits for its flush. The p99 gain of 64 over 256 KiB was within the noise in five further runs
  (6.9 against 8.0 ms).
- **Direct I/O.** It ties with buffered on five stores and wins on one (563 against 774 µs), and it keeps
  history out of the page cache.
- **512-byte blocks** where the device allows them. 4 KiB is no faster and pads each sync by 2 KiB.

The target is missed in these runs: p99 is 3 to 6 times the floor. Only the fully prewritten log comes near
it. Reusing removed segments would give that, but only under retention, and recovery could no longer rely on
zeros after the end of the log.

## Variants in the cluster

At `peak` the cluster paid 2.2 ms for a store that commits in 0.8 ms. Commit `4a4df64` holds the variants,
and `c334890` removes them. These are 2 s runs on a dedicated machine (EPYC family 25), in ms. The first
run of each of the first six rows had 1 to 5% steal and a p50 of 5.6 to 17 ms, and is left out.

| Variant | p50 | p99 |
|---|---|---|
| as before | 2.3, 2.8 | 6.2, 5.4 |
| io_uring, submitted by the core thread | 2.5, 2.0 | 10.4, 6.0 |
| 2 syncs in flight | 2.7, 3.5 | 8.0, 7.7 |
| io_uring and 2 syncs | 2.2, 2.0 | 6.0, 4.5 |
| buffered | 2.1, 2.3 | 6.6, 6.0 |
| 4 KiB blocks | 2.5, 2.6 | 7.3, 6.9 |
| no prewrites | 2.2, 2.2, 2.1 | 6.6, 5.3, 4.6 |
| unsynced prewrites | 2.2, 2.1, 2.1 | 10.2, 7.0, 5.7 |
| 1 MiB prewrites, 128 MiB ahead | 1.7, 1.6, 1.4 | 11.4, 8.6, 8.5 |
| the same with io_uring and no node I/O threads | 1.7, 1.8, 1.5 | 6.3, 9.8, 7.5 |
| no node I/O threads | 3.3, 2.6, 2.5 | 8.9, 5.0, 7.0 |
| disk threads pinned to cores 0 and 1 | 2.9, 2.6, 2.4 | 9.3, 6.4, 9.1 |
| memory durability | 0.42, 0.45, 0.33 | 12, 2.8, 0.76 |

So the 64 KiB prewrites, which won in the store alone, lost in the cluster. A trace of the block layer
showed why.

## What the traces showed

The virtual disk has one queue and no FUA. A request takes about 75 µs plus its transfer, requests are
served one after another, and every completion arrives on one core.

| Finding | Evidence |
|---|---|
| Prewrites were about half of the device's work | 2,600 per second beside 7,200 commits, each with an inode write and a flush |
| A commit through a worker needs three wake-ups | to start, after the write and after the flush; 45 µs each at the median |
| The device idled between a node's commits | 149 µs at the median from one `pwrite` to the next; 19 µs with AIO |
| All nodes prewrote at the same instant | their logs grow in step, so five 1 MiB writes stopped every commit for 1.4 ms |
| Large transfers pay for each 4 KiB page | 1 MiB takes 460 µs from small pages and 240 µs from a huge page |
| The modification time costs a write | this ext4 has no journal, and writes the inode once per 4 ms tick even for `O_DSYNC`. The floor pays it too |

Two attempts on the wake-ups failed. They were not committed.

- **A worker that polls for 100 µs** cut the store's p50 from 667 to 575 µs. In the cluster the scheduler put
  all five workers on the interrupt core, where each yield waited for the other four.
- **Workers pinned to the interrupt core** cut it to 490 to 550 µs. In the cluster p50 ranged from 1.4 to
  3.9 ms with the steal, because that core is then nearly saturated.

## The last design

- A commit that reaches unwritten blocks carries the prewrite itself, up to the next 256 KiB boundary. That
  needs no request of its own. The store's salt shifts the boundaries, so nodes rarely prewrite together and
  the quorum of four passes the slow one.
- The core thread starts other commits with Linux AIO and `RWF_NOWAIT`. A worker repeats any that the kernel
  declines.
- One sync is in flight. The option for more is gone.

Commit `b8a0e68` holds the switches and `09a1960` removes them. Three alternating runs on the dedicated
machine, 1 s for the store at 16,000 records of 2,200 bytes per second and 2.5 s for `peak`. Steal was at
most 0.3%, except 1.3% in the first run of the first row. Each later row changes one thing from the second.

| Variant | Store p50 (µs) | `peak` p50 (ms) | `peak` p99 (ms) |
|---|---|---|---|
| before (`87b0356`) | 837, 880, 645 | 4.4, 3.0, 3.1 | 9.5, 12.6, 5.9 |
| **the last design** | 439, 500, 473 | 1.8, 1.6, 2.1 | 3.5, 3.2, 4.9 |
| a worker instead of AIO | 607, 642, 700 | 2.1, 2.2, 2.2 | 4.2, 5.2, 5.8 |
| AIO that may block the core | 417, 467, 481 | 1.8, 1.9, 1.8 | 3.9, 4.6, 3.7 |
| small pages | 491, 466, 529 | 1.8, 1.9, 1.8 | 4.9, 4.1, 3.4 |
| 1 MiB prewrites | 382, 478, 438 | 1.7, 1.8, 1.6 | 5.2, 4.5, 3.3 |
| workers that ignore core claims | | 1.9, 1.8, 1.6 | 3.8, 4.1, 3.1 |
| bare loops (p99 570 to 607 µs) | 330, 321, 321 | | |
| memory durability (`87b0356`) | | 0.56, 0.59, 0.52 | 2.0, 2.2, 1.8 |

The store is now at its roofline of one and a half bare syncs. The last four variants are within the noise;
1 MiB prewrites raised the store's p99 from 1.3 to 1.7 ms up to 1.6 to 2.0.

The cluster adds 1.2 ms to the median, not 0.5. Each sync releases over a hundred orders at once, and every
later stage works through that burst: an acknowledgment follows the delivery to a subscriber by 0.5 ms,
against 0.25 ms with memory durability. The five nodes also share the one device queue.

**The cost of AIO.** The kernel needs 80 to 105 ms to destroy the context of a killed node, and closes its
sockets only afterwards. Peers therefore see that crash as a short pause, as they would a machine's failure.
io_uring tears down in the background, but a write could then outlive the lock on the data directory, and
containers often forbid it.

## The idle node

An idle node used 5.2 to 5.5% of a core. Per 20 ms heartbeat it synced three times: for the heartbeat, for the
first echo, and for the other echoes. It then sent the echoes in reports of their own. No commit waits for the
echoes of a fast epoch, so they now wait up to 25 ms for the next sync. Syncs fell from 150 to 50 per second.
The event loop also woke at deadlines that had been postponed; without those, wake-ups fell from 383 to 308
per second. On the shared machine, single readings then ranged from 3.9 to 5.1%: one wake-up costs 115 to
155 µs there.

## Memory durability

A buffered `pwrite` before each reply would put a system call and the file system's locks on the core
thread. The store instead copies records into a ring in the mark's file, which survives a process crash, and
syncs every 10 ms. Append to commit takes 0.3 to 0.6 µs at p50 and 59 to 61 µs at p99. The `pwrite` variant
was not built.

## Background prewrites

At `peak` about one commit in 14 carried a prewrite, an inode write and a hand-off to a worker. A separate
test of five writers had put the p99 until four are durable at 1,016 µs, and at 754 µs with prewritten files.

- Recycled segments exist only under retention, and would need zeros again for recovery. Not built.
- Zeroing a segment when it is created caused spikes in that test, and would cost 640 MB for each new cluster.
- **Chosen:** unsynced 256 KiB prewrites from a worker. Each small commit earns twice its bytes, until the
  prewriter is a segment ahead. It then dirties another inode than the one that commits sync. An idle node
  prewrites next to nothing, and commits above 128 KiB earn nothing, so a saturated disk gets no zeros.

A commit that reaches the prewrite in flight must wait for it, or the zeros could land on top of it.

**The latencies in this and the next section establish nothing.** The machine's load average was 40 to 115.
Three alternating runs of five stores, `--rate 16000 --record-bytes 2200 --seconds 3`, in µs:

| Variant | p50 | p99 |
|---|---|---|
| before, at load 39 | 427, 465, 498 | 3,967, 4,562, 3,736 |
| background prewrites (`976c8b5`), at load 39 | 474, 514, 487 | 1,742, 3,350, 10,172 |
| before, at load 52 like all below | 755, 1,001, 719 | 8,523, 9,981, 10,793 |
| background prewrites | 860, 914, 568 | 6,788, 14,336, 4,387 |
| and two system calls (`eace937`) | 1,156, 634, 651 | 6,281, 8,230, 12,006 |
| and no `RWF_NOWAIT` (`f36ea94`) | 1,453, 678, 575 | 7,139, 6,321, 11,710 |
| the same without prewrites | 1,333, 925, 964 | 22,513, 7,310, 12,138 |
| the same with 64 KiB prewrites | 1,905, 760, 813 | 9,930, 6,021, 13,889 |
| the same with 1 MiB prewrites | 1,289, 629, 583 | 32,820, 4,006, 9,063 |

## System calls and XFS

Under `strace`, an AIO commit made an `openat`, an `io_submit`, a `close` and 53 to 130 `io_getevents`, one
for each poll of the benchmark. It now makes one `io_submit` and one `io_getevents`: the descriptor stays open,
and a poll first looks at the completion ring. An open descriptor would hide a deleted segment, so it is
reopened every 100 ms.

XFS, on a loop device, declined these shares of 16 KiB writes with `RWF_NOWAIT`. ext4 declined none.

| Blocks | Back to back | 5 ms apart |
|---|---|---|
| only allocated | 267 of 500 | 60 of 60 |
| prewritten | 49 of 500 | 60 of 60 |

That is about one for each timer tick, which points to the update of the modification time. Without the flag
it declined none, and `io_submit` into prewritten blocks took 25 µs against 24. The price is that the core
thread can wait for the journal. Prewriting matters more on XFS: the probe's median write fell from 1,438 to
303 µs, against 326 to 191 µs on ext4 (single runs).

No gain in latency is established. One store's median p50 on XFS with and without the flag was 4.1 and 7.4 ms,
4.6 and 6.7 ms, and 6.6 and 6.1 ms in three series at load 69 to 115. A possible cause of the first two is that
an AIO completion needs a kernel worker on one particular core, while a thread can run on any.

## Checkpoints

A memory node hashed a checkpoint's state in one round, at 0.9 ms per megabyte, and appended all of it ahead
of the next register. Nodes take turns 3 ms apart, but the hash of 5 MB alone takes longer, so two nodes
stalled together and the fast quorum with them. A simulated test confirmed that a register waited for all parts.

The node now hashes, and then appends, 32 KiB every 250 µs. Pacing by commits was considered, but it would tie
the trim rate to the sync latency. A file of its own would need a second recovery path. One copy of the whole
state remains on the core thread. Manifests and the scrubber's 64 KiB reads were already on their own threads.

## Idle growth

With 4 KiB commits, each of the 50 heartbeats a second took a page of history.

- Slower heartbeats when idle would also save device writes. But the failure detector, the lease timer and the
  adaptive timeouts all count on them, and a cluster with an order a second would gain little. Not built.
- Rewriting the last page in place is what 4 KiB commits exist to prevent.
- **Chosen:** an unfinished page is synced to two alternating slots of another file. One checksum for a slot
  could not tell a torn write from a flipped bit in the newest commit, so each sector has its own.

| Log growth in GB a day, from 15 s | Disk durability | Memory durability |
|---|---|---|
| a page for each commit | 19.0 | 30.3 |
| with `partial-page` (`a2e8bf2`) | 2.14 | 2.19 |

The number of syncs is unchanged, and each still writes 4 KiB to the device.

## The interrupt core

On this device all five nodes share one queue, and a sync cycle takes 300 to 400 µs. The skeleton had the same median as the
product on the same day (1,081 and 1,114 µs).

Sending a batch only after the previous decision, so that the five nodes would share one flush, was worse: p50 1,778 against 1,155 µs.
Batches 300 µs apart gained nothing.

A sync interrupts one core twice, and that core sleeps in between. `peak`, alternating runs of 2.5 to 7 s, p50 / p99 in µs:

| The interrupt core | | | | | |
|---|---|---|---|---|---|
| sleeps | 811 / 3,047 | 868 / 2,032 | 844 / 2,032 | 786 / 1,376 | 672 / 1,098 |
| polls with the idle policy | 705 / 1,221 | 815 / 1,851 | 786 / 1,311 | 696 / 1,253 | 705 / 1,212 |
| **polls with the normal policy** | | | | 688 / 1,245 | 643 / 1,147 |

The gain is about a tenth, for one core, and p99.9 did not improve. A pinned thread with the idle policy could starve on a busy core, and
with it the exit of its process.

With a retention rule on a file system mounted with `discard`, p99 reaches 15 to 30 ms about every 2 s, which is how often the nodes delete a
segment. [Recycling](segment-recycling.md) has since replaced the deletions.

## What bounds the main number

With recycled segments, `peak` syncs about 3,500 times a second on each node, so a cycle takes 285 µs. A commit waits for half a cycle and then a whole
one, which is 430 of the 510 µs that disk durability adds to the median (760 against 250 µs in memory). A block trace shows the device working in rounds of
70 to 100 µs, whatever they hold: a cycle is the write, the flush, and on average one round of waiting for other nodes' requests.

| Idea | Outcome |
|---|---|
| Batches 200 µs apart | p50 +90 µs in two of three runs, p99 unchanged |
| No prewrites in new segments | p50 1,245 and 1,269 against 1,036 and 1,048 µs in the two runs with the least steal |
| 64 KiB prewrites | Not established: p99 3,588 and 1,736 against 2,555 and 3,670 µs, in the order of their steal |
| Flush through another, clean file, to skip the inode write that this ext4 adds every 4 ms | Not built. It would save a round in one commit of 14, but no file system promises that such a flush covers the write |

## Background reads and writes

The scrubber read 25 MB/s on every node, `verify` and `backup` as fast as they could, and `backup` synced each object of several MiB at once. All share the
device's one queue with the commits. Each now yields when the log grew during its last request, which needs no setting and leaves an idle cluster at full speed.

The first version let history commands read twice the log's bytes. `tools/disk_bench/maintenance.py commands` then gave a p99 of 1.5 ms alone, 3.1 beside
`verify`, 4.6 beside `backup` and 3.3 while retention was tightened, in the one run with steal near 0.1%. (In the other two, at 1.2 and 2.9%, every phase was 4.9 to 7.6 ms.)
So reads were halved to the log's own rate, which is the least at which a retention hold needs no more space, and files are written back 128 KiB at a time.

## 250 MB/s

With 16 clients and 240-byte orders, single runs on a busy machine:

| Bound | Evidence |
|---|---|
| Not the device | Five loops overwrite 1.9, 2.1, 2.4 and 2.8 GB/s together with writes of 128, 256, 512 and 2,048 KiB. New blocks take 1.5 GB/s, so zeroing could not have carried this load |
| The leader's window of 256 KiB for its own bundles | 165 MB/s. With 1 or 2 MiB it was 200 MB/s, and the subscriber's thread was 96% busy |
| The memory node's core thread, at about 300 MB/s | 60 to 72% busy at 200 MB/s: SHA-256 29% of that, sending each batch to two learners about 32%, storage's copies 15%, XXH3 5% |

The first guess was that storage's copies were the largest cost. They were not; the payloads that a node sends are, and the backup path raises those by half.
Three small changes were made and not measured alone: XXH3 selects AVX2 or AVX-512, a group may reach 1.5 MiB, and chunks stay small enough for their pool
(reallocating them was 3.8% of the thread).

## Results at `f3822b23`

Three rounds on an idle machine, alternating with `308cd93`; p99 in µs of the whole run, and in brackets of its second phase. Retention kept 256 MiB over 12 + 22 s.

| Run | Round 1 (steal 0.24 to 0.66%) | Round 2 (0.08 to 0.13%) | Round 3 (0.03 to 0.09%) |
|---|---|---|---|
| `308cd93`, no retention, 9 s | 6,684 (6,455) | 2,310 (2,211) | 2,039 (1,900) |
| no retention, 7 s | 2,277 (2,097) | 2,047 (2,064) | 1,785 (1,654) |
| with retention | 3,260 (3,211) | 1,916 (1,695) | 1,744 (1,712) |

By medians, retention gives 0.83 of `308cd93`'s p99 and 0.94 of its own without retention, and p99.9 is 1.8 times p99. The first margin is within the noise: the
quietest round has 0.86, and 0.90 in its second phase. The median 100 ms window moves between 1.1 and 1.9 ms within one run for no cause that was found, and a
separate run of 4 s had a p99 of 1.13 ms. The full 90 s with 1 GiB, and 70 minutes, were not run. Nor was latency measured on an aged index on an idle machine.

With the slower pacing, one run had a p99 of 1,130 µs alone, 1,704 beside `verify`, 1,278 beside `backup` and 1,360 while retention was tightened. `verify` also
had a p99.9 of 9 ms, which is unexplained.

**250 MB/s is missed.** One run of 16 clients offering 2,000,000 orders/s of 110 bytes, at 0.4% steal, committed 1,760,000 to 1,940,000 a second, so a backlog of seconds
grew. Before the leader's own window could grow, the same load got 940,000 to 1,000,000. A node that returned empty copied 660 MiB in 21 intervals during the run, and
99% of the commits took the fast path. Which thread is the limit there was not profiled.
