# The fast path on a jittery network

**Problem.** On 14 machines with a round trip of 2 to 4 ms and up to 50% steal, at most 8% of the commits took the fast path. An abort doubles
the hold-down up to 4 s, and a return needs all of that time without one late sample. Whether that costs latency was not known.

The kernel here has no `netem`, so these runs are simulated: one-way delays of 1 to 2 ms, 500 orders/s for 60 s, default tuning, one seed.
A *spike* delays one frame, and those behind it, by up to the stated time. *Pauses* stop each node for that share of the time, for 1 ms up to about
twice the stated time, with each power of two equally likely. Figures are p50 / p99 in ms, and the share of the fast path.

| Network | As built | Never abort on a timeout | Always backup | Hold-down of 250 ms | No hold-down |
|---|---|---|---|---|---|
| Spikes of 50 ms, 1 in 1,000 | 8.2 / 14, 98% | 8.2 / 11 | 11.5 / 14 | 8.2 / 14, 98% | 8.1 / 16, 100% |
| Spikes of 50 ms, 1 in 100 | 8.9 / 47, 97% | 8.8 / 44 | 12.4 / 48 | 8.9 / 46, 97% | 8.8 / 44, 100% |
| Spikes of 200 ms, 1 in 300 | 12.5 / 131, **2%** | 10.0 / 133 | 12.3 / 136 | 11.8 / 145, 43% | 9.9 / 139, 86% |
| Pauses of 64 ms, 10% | 11.9 / 73, 22% | 9.6 / 89 | 12.0 / 74 | 10.2 / 85, 86% | 9.6 / 88, 92% |
| Pauses of 64 ms, 30% | 35 / 132, **9%** | 39 / 140 | 39 / 137 | 43 / 160, 72% | 41 / 158, 89% |
| Pauses of 128 ms, 20% | 23 / 228, **7%** | 33 / 209 | 20 / 204 | 33 / 221, 58% | 37 / 260, 73% |

Three rows reproduce the low share. The backup path waits for three nodes instead of four, which pays for its extra round trip once two nodes
often stall together. Where the share is low, forcing the fast path gains at most 2.5 ms of the median, and its p99 is worse in three rows of four. A
shorter hold-down raises the share, and in those three rows p99 by 11 to 21%. In the last row the alternatives also lost 2 to 5 leaders, against one.

**Nothing was changed.** The low share is the policy at work, and no goal of its own.
