# The gateway's latency at peak

## The problem

At `peak`, p99 through the gateway was five to six times the library's in memory. The goal is at most 0.4 ms more, with either durability.

## Roofline

Each order of a different member needs one read and one send on that member's socket, and no batching can share them. In a profile of the order
threads at 300,000 orders/s on loopback, where a send also runs the receiver's TCP:

| Cost per order | µs |
|---|---|
| Sends, to the member and upstream | 4.1 |
| Reads | 2.1 |
| The gateway's and the library's code, with the user-space part of spinning | 6.7 |
| The index, on its own thread | 1.3 |

So the sockets alone need two cores, and the members as much again. The bare echo benchmark has a p50 of 35 to 46 µs and a p99 of 147 to 264 µs
for the same 2,000 connections, which is the floor of the extra hop. On disk one sync acknowledges about 25 members of each of six threads at once,
and the last of them waits for 24 sends.

## The changes

| Change | Why |
|---|---|
| Orders are submitted inside the poll | They were submitted after it, and left at the end of the next one, behind all of that round's answers |
| A round sends 8 answers, or a quarter of those that wait | New orders do not wait for a whole batch's answers |
| Each round visits its share of the connections for their timers | A tick visited all at once, every 50 ms |
| A reset comes from epoll's events | Each read was followed by a `poll` call, 2% of the thread |
| The benchmark's members poll | Their `Poller` counted only the library's frames as traffic, so they slept after every order, and the gateway's send had to wake them |

The first four are one commit, and were not timed separately. Three alternating runs on an idle machine, of 3 s in memory and 5.5 s on disk, at 0.01 to 0.6%
steal; p50 / p99 in ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Memory: before (`3434d66f`) | 1.04 / 4.4 | 0.83 / 4.0 | 0.75 / 3.3 |
| The gateway's four changes, with sleeping members | 0.73 / 3.6 | 0.80 / 10.2 | 0.83 / 7.2 |
| The members poll too | 0.52 / 1.8 | 0.57 / 2.7 | 0.56 / 1.9 |
| And the index reads once a millisecond (`8deffc20`) | 0.65 / 2.9 | 0.47 / 1.6 | 0.50 / 2.0 |
| That with 8 order and 4 generator threads instead of 6 and 6 | 0.66 / 1.6 | 0.48 / 1.4 | 0.52 / 2.0 |
| With 5 and 4 | 0.66 / 3.5 | 1.00 / 3.6 | 0.98 / 2.8 |
| The library | 0.30 / 0.75 | 0.24 / 0.51 | 0.30 / 0.63 |
| Disk: before | 2.11 / 7.5 | 1.88 / 4.5 | 1.60 / 4.5 |
| `8deffc20` | 1.70 / 5.0 | 1.34 / 2.8 | 1.38 / 3.4 |
| That without an index | 1.39 / 2.8 | 1.45 / 3.4 | 1.42 / 2.7 |
| The library | 1.07 / 3.7 | 0.93 / 1.8 | 0.89 / 1.9 |

**The gain of that step came from the benchmark's members.** With sleeping members, the gateway's four changes gained nothing, and two of three
p99s were worse. Their effect with polling members was not isolated.

A wrong guess: the index's thread slept in epoll, so each batch cost the memory nodes a wake-up. Reading once a millisecond changed nothing, and was reverted.

## Where the rest went

The new histograms separate the wait for the gateway from the rest. On a shared machine, 92% of the reads came within 100 µs, so the threads were not
saturated. The tail followed the time that threads waited for a core: nodes, gateway and generators kept 29 of 32 hardware threads busy, and the
index's thread, busy for half of the time, woke on the others' cores. The gateway's sleeping threads now avoid the polled cores.

After that, and with the library's cheaper shared links, one run of 6 s on a shared machine with 0.03% steal had 0.26 / 1.03 ms in memory, and another run with the
library had 0.18 / 0.75. They did not alternate, so they establish no gain. Two further gateway runs, beside other programs, had a p99 of 11 and 17 ms.

## Few members

Single runs of 3 s in memory on the shared machine, with under 0.1% steal; p50 / p99 in ms.

| Load | Library | Gateway |
|---|---|---|
| One client at 300,000/s | 0.15 / 0.32 | 0.18 / 0.38 |
| 16 clients at 2,000,000/s | 0.96 / 146 | 2.7 / 262 |

With one member, a read and a send carry many orders, and the gateway adds 0.06 ms. A longer run at 2,000,000/s fell behind, to 1,790,000/s and a p99 of 1.2 s.
The gateway read 99.5% of its input within 50 µs in that run, so its order threads were not the limit. The cause was not isolated.

## The release against 0.3.0

`03a34d99` alternated three times with `308cd93` on an idle machine. The hypervisor disturbed the second and third rounds, so one run of each row is
quiet, and no difference is established. Each cell has p50 / p99 in ms, and the steal in percent. No run had a violation.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Memory, 4 s: 0.3.0 | 0.84 / 3.2 (0.05) | 1.28 / 7.5 (2.4) | 32 / 154 (24) |
| The release | 0.43 / 1.35 (0.04) | 0.61 / 2.9 (2.5) | 1.11 / 14 (8.8) |
| That with orders submitted after the poll, and all answers in one round | 0.55 / 1.8 (0.06) | 0.59 / 1.7 (1.3) | 0.65 / 2.5 (1.0) |
| The release, with an index that does not avoid the polled cores | 0.47 / 2.0 (0.17) | 0.55 / 2.1 (2.1) | 0.66 / 5.3 (3.2) |
| The release, with 5 order and 4 generator threads | 0.77 / 2.5 (0.13) | 1.35 / 4.3 (3.3) | 1.19 / 5.3 (2.4) |
| The library | 0.23 / 0.49 (0.02) | 0.23 / 0.61 (0.5) | 0.28 / 10 (3.5) |
| Disk, 5.5 s: 0.3.0 | 1.84 / 3.9 (0.07) | 2.54 / 9.2 (1.4) | 15 / 213 (15) |
| The release | 1.26 / 2.9 (0.14) | 2.01 / 6.6 (3.0) | 3.13 / 30 (6.1) |
| The library | 0.90 / 1.7 (0.05) | 1.07 / 4.9 (1.1) | 1.07 / 4.6 (1.2) |
| 16 members at 2,000,000/s, memory, 2.5 s | 0.86 / 3.5 (1.2) | 625 / 1,913 (20) | 0.96 / 9.4 (1.0) |
| The same with the library | 0.88 / 11 (2.9) | 493 / 2,072 (27) | 0.83 / 3.2 (0.9) |

In the quiet round, sending orders first and avoiding the polled cores each took about 0.5 ms from p99. In the others, both variants beat the release, with less steal.
At 2,000,000/s the gateway now keeps up whenever the library does.

The target is missed by 0.5 ms in memory and 0.7 ms on disk. Another wrong guess was that fewer threads would help by freeing cores: with five order and four generator threads, p50
nearly doubles in every round. So both sides are near their limit of TCP work, and the machine has no cores for more threads. Members on another machine would show
how much of the rest is the gateway's.
