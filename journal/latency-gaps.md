# The remaining latency gaps

**Problem.** `one_client`, `peak` on disk, 1,200,000/s, `news_burst` and 3,000,000/s missed their targets, and TCP links had changed to BBR.

**Nothing here was kept.** Commit `0f71302` holds the switches, and the next commit removes them. Figures are the p99 in µs of three
alternating runs of 1.5 s on an idle machine, with memory durability unless stated. Steal was below 1% in all but one run.

## BBR

| | BBR | CUBIC |
|---|---|---|
| `peak` | 1,393, 528, 868 | 684, 573, 610 |
| `one_client` | 354, 340, 352 | 336, 330, 389 |
| `large_orders` | 5,374, 967, 762 | 2,023, 1,401, 737 |
| A short replay during `peak` on disk, in 1,000 orders/s | 586, 571, 551 | 647, 513, 551 |

All ranges overlap.

## One client

**Wrong guess:** that the batch interval of 100 µs was the gap. One rule was meant to suit both workloads: 35 µs plus 5 µs for each
client in the previous batch, up to 100. Each later row adds one change to that rule.

| Variant | p99 | Server cores |
|---|---|---|
| As built | 354, 340, 352 | 12.6 |
| The rule | 330, 399, 342 | 12.6 |
| 20 µs instead of 35 | 334, 401, 354 | 12.6 |
| Node links on the core thread | 522, 594, 541 | 10.7 |
| Memory nodes report to the leader third, not fifth | 322, 350, 330 | 12.6 |
| `pause` instructions, and a yield in every 16th poll | 379, 406, 403 | 12.6 |
| At least 20 µs between submissions | 344, 324, 283 | 12.5 |
| Node links on five I/O threads without clients | 259, 332, 255 | 15.4 |

The last gains a quarter for three more cores, and still misses 150 µs. It and the row before it deserve longer runs.

## Other workloads

| Workload | Variant | As built | With it |
|---|---|---|---|
| `peak`, disk | Batches 40 µs apart | 2,097, 2,851, 2,277 | 1,778, 2,933, 3,113 |
| `peak` | The client prefetches its state and keys | 1,393, 528, 868 | 623, 987, 569 |
| 1,200,000/s | The same | 8,225, 10,748, 80,216 | 12,386, 8,782, 20,054 |
| `news_burst`, phases of at most 0.7 s | The same | 20,709, 12,714, 40,632 | 38,011, 15,204, 13,173 |
| 1,200,000/s | 8 I/O threads, 12 generators, 900,000 packets/s | 8,225, 10,748, 80,216 | 98,566, 67,633, 100,139 |
| 3,000,000/s, in ms | The interval rule | 835, 1,025, 705 | 860, 851, 600 |
| 3,000,000/s, in ms | Node links on three threads without clients | 835, 1,025, 705 | 675, 1,091, 856 |

## Profiles

`perf record` at 500 Hz over 2 s, at `5b1f123`. A figure is the percentage of a thread's time outside the polling loop's symbols, so it is
approximate. The profile does not tell a follower from a memory node.

| | Generators | Leader's I/O threads | Leader's core | Other nodes |
|---|---|---|---|---|
| `one_client` | 80 | 73, 38, 23 | 50 | 37 to 63 |
| 1,200,000/s | 65 to 78 | 64 to 79 | 77 | 51 to 73 |
| 3,000,000/s | 34 to 56 | 75, 74, 26 | 67 | 66 to 90 |

At 3,000,000/s the busiest node spends 28% in the kernel, 26% in AES-GCM, 19% in libc and 10% in libcrypto. One thread of the benchmark
itself, not a generator, is at 98%.

Earlier single runs on another day had 2.7 ms at 3,000,000/s and 0.9 ms at 2,000,000/s, against 713 and 39 ms now. Whether the
machine, the length of the runs or the code explains that is not known.
