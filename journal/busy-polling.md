# When and where threads poll

**Problem.** Waking a thread costs several times a hop, so busy threads poll. But 29 of them must share 32
cores at peak, an idle cluster must sleep, and the tests must run on two cores.

Runs are `peak` with memory durability on a dedicated machine, unless stated.

## Placement

With no steal, even the echo had a p99 of 1 to 13 ms in 2 s runs. In the cluster the tail came from the first
100 to 300 ms: the scheduler keeps mostly idle threads on few cores, and spreads them slowly.

| | p99 of three runs (ms) | p99 of the first 100 ms |
|---|---|---|
| unpinned | 28, 32, 18 | 40, 42, 29 |
| pinned from outside | 5.8, 3.0, 6.4 | 12, 2.8, 3.8 |

Fixed pinning fails with two clusters on a machine. So a thread claims a core by binding an abstract socket
name, moves there, and restores its affinity mask. In a later, noisier comparison, p99.9 was 15 and 20 ms
without claims and 5.6, 7.0 and 13 ms with them.

A paused leader would keep its 12 claims from its successor, so a name includes a 40 ms period and lapses.
That was first suspected as the cause of the next problem, wrongly.

Renewing such a name, and reading `/proc`, showed as stalls of over 120 µs in a trace of the polling loops. A claim
is now a 20 ms lease in a System V shared-memory table, which costs one compare-and-swap.

The same trace showed sleeping threads being woken on polled cores while other cores were idle. With the table, they can
remove the claimed cores from their affinity mask. That has no measured gain at peak with memory durability: p50 / p99
680 / 2,359 and 481 / 1,958 µs with it, and 545 / 1,819 and 397 / 1,696 without (commit `b1ae55e`). So the core and
I/O threads do not use it. The handshake and disk threads do, because they run for up to milliseconds at a time. For the
disk threads the gain is [within the noise](disk-writes.md#the-last-design); for handshakes it was not measured.

## Who may poll

Fault workloads had a p50 of 8 to 10 ms, even before their fault. They include 1% reads, which reach the
followers, whose 32 I/O threads then polled and competed with the leader's for cores. Now only the leader's
client threads poll: p50 0.54 to 0.73 ms in `leader_crash`.

## When to poll

| Rule | Idle cluster, all nodes |
|---|---|
| 20 of the last 64 ms had an event, or 20 events came in 1 ms | 2.1 cores |
| 64 frames with no gap of 10 ms | 10.1 cores |
| the same, with echoes at 3/4 of the heartbeat interval | 0.35 to 0.41 cores |

The second rule assumed a silent gap between heartbeats. Each replica's echo timer had the heartbeat's period
and its own phase, and together they filled the gap. A shorter period makes every echo follow the heartbeat.

`sched_yield` in the polling loop made no clear difference at peak (p50 421 and 444 µs with it, 450 and 552
without), nor did 20 `pause` instructions or rounds of 2 events. The yield stays for shared machines.

## The disk

With disk durability p50 was 3 to 10 ms, although a bare sync takes 0.3 ms. **Wrong guess:** that the disk
threads waited behind polling threads. Three runs each, 0.6 to 3.2% steal:

| Disk threads | p50 (ms) |
|---|---|
| as they are | 6.6, 2.7, 9.8 |
| with a 100 µs scheduler slice | 6.9, 6.7, 8.4 |
| confined to the three unclaimed cores | 4.4, 5.7, 6.2 |
| on their node's core, with the short slice | 9.3, 6.1, 6.6 |

All disk interrupts arrive on the highest core, which was the first to be claimed. It is now the last. After that
change p50 was 2.5 and 2.6 ms with no steal, but 6.8 ms with 2.3%. So these runs do not separate the change from
the steal, and 1.4 ms above the store's own commit time remained. [disk-writes.md](disk-writes.md) explains it.

## Polling in proportion to the load

**Problem.** "64 frames with no gap of 10 ms" held at 1,000 orders/s, so 13 cores polled for work that needs one.

| Rule | Decision |
|---|---|
| A threshold on frames per second | Refused on paper. A follower gets five frames for one order, and one wake-up serves them all |
| Poll for 200 µs after every frame | Refused on paper: 11 threads at 20 to 40% each exceed three cores |
| **Poll while most of the time lies in a round with frames, or within 200 µs after one; 2 ms for the leader's core thread and for clients** | Chosen |

`quiet` in memory, runs of 2 s; p50 / p99 in µs:

| | Intel Xeon, shared, steal under 0.4% | Cores | Idle AMD EPYC | Cores |
|---|---|---|---|---|
| All poll (`ebdfa8e4`; `308cd93`) | 153 / 590, 146 / 717 | 12.6 | 169 / 424, 176 / 518, 203 / 506 | 12.4 |
| None polls | 422 / 709 | 1.2 | | |
| The rule, with [spare followers](report-pacing.md) | 317 / 541, 311 / 549 | 2.0 | 522 / 909, 506 / 877, 545 / 983 | 2.3 |

The target of three cores is met. That of 0.3 ms more p99 is missed on the AMD machine, at 0.36 to 0.49. An order there wakes four threads in a
row, and the leader and each node pay for the wake-ups of their peers in serial sends. Not tried: an I/O thread that polls from an order until
its acknowledgment, which would save one of the four for about 0.4 cores.

**What failed.** The first version counted only the starts of rounds. A thread with a backlog has rounds of a millisecond, so it never
qualified and never claimed a core, just when the scheduler had stacked it on another thread's.

### CPU quotas

Real groups of cgroup version 1, 20 clients, 2.5 s; the generator ran outside. This machine gives version 2 no CPU controller, so only its files are tested.

| Quota | Orders/s | Throttled periods | p50 / p99 (ms) |
|---|---|---|---|
| 1 core for each node | 10,000 | 3 of about 250 | 0.15 / 0.37 |
| 4 cores for each node | 50,000 | 0 | 0.10 / 0.21 |
| 6 cores for all ten nodes, as in one container | 10,000 | 25 of 25, twice | 3.3 / 53, 4.5 / 54 |
| The same; the group polls on half of its quota | 10,000 | 25 of 25, twice | 0.12 / 9.2, 0.15 / 6.6 |

Each process had taken the shared quota for its own. A claim now names the control group of its quota, and a group's claims are limited. Half was
still too much, because a thread that sleeps between batches uses a third of a core.
