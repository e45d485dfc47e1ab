# Keeping RSS flat across failovers

The policy that this entry ends with was [later deleted](heap.md#never-map-never-return).

## Problem

The bound is that RSS stays within 10% of its second minute over `workloads/soak.json`: ten minutes
at 300,000 orders/s, 60 leader changes, one replica down. The first full run, on a machine with
other work (load average 35 to 54 on 32 cores), kept every promise and missed that bound.

| | Minute 2 | Minute 10 | Largest change |
|---|---|---|---|
| Replica RSS, MiB | 342 to 380 | 478 to 541 | +32% to +48% |
| Memory node RSS, MiB | 96 to 105 | 117 to 127 | +17% to +28% |
| Bytes sent per order, all nodes | 1,467 | 1,455 | -8% |

`mallinfo2` in a 36 s run with a leader change every 3 s separated two causes.

- A replica's allocated bytes were flat at about 234 MiB, with peaks of 320 MiB, while its RSS rose
  to 394 MiB. malloc is told never to return memory, and each failover frees its backlog in other
  places and other threads' arenas.
- A memory node's allocated bytes did rise, from 54 to 73 MiB. Each pooled log chunk kept the
  capacity of its largest use, and the large batches after each failover inflated a few more.

## First design: a thread that trims

Runs of 100 s at peak with a leader change every 6 s, one run each.

| Change | Result |
|---|---|
| Free the chunks that held a large batch instead of pooling them | memory nodes stay at 80 to 86 MiB; kept |
| `malloc_trim` when RSS is 5% above its level after the last trim | replicas still rose, to 321 to 364 MiB: the level was often measured while the replica led |
| The same, but never while leading | replicas return to 235 to 270 MiB after most terms, and peak at 376 MiB; kept until `ccc564a` |
| Prefault enough for the worst failover | not tried: it hides growth, and does not cover the I/O threads' arenas |

A trim holds malloc's locks and makes later allocations fault. Leaving the leader out keeps that off
the path that every order takes. Its cost to a follower's latency is not measured: the machine was
too noisy.

### Better, and the 10% bound was still missed

One full soak with both changes, at a load average of 36 to 50 and 0.15% steal: all 179,983,818
orders acknowledged, no violation, 60 leader changes, longest gap 163 ms.

| | Minute 2 | Minute 10 | Largest change of a minute's mean | Peak |
|---|---|---|---|---|
| Replica RSS, MiB | 260 to 291 | 279 to 351 | +8%, +35%, -6%, +13% | 425 |
| Memory node RSS, MiB | 77 to 86 | 71 to 89 | -13% to +6% | 95 |
| Bytes sent per order, all nodes | 1,560 | 1,938 | +25% | |

The +35% is one replica that stayed near 370 MiB for 45 s and then returned to 256 MiB. That fits
the policy's weakness: a failover just after a trim makes a high level count as settled. Each
replica's lowest RSS was 226 to 239 MiB in minute 2 and 244 to 260 MiB in minute 10.

Bytes per order stay between 1,866 and 1,949 from minute 3 on. Minute 2 is the outlier: its p99 was
about five times that of later minutes, which probably made batches larger and cheaper per order.

## Second design: map what does not fit

The trimmer had to guess a settled level. Instead, malloc now maps a block of 24 KiB or more by itself when
its arena has no room, so freeing it lowers RSS at once. Link and channel buffers also drop a capacity that
is eight times their last use. These two changes were not measured apart.

Each row is one run of each kind. The soak is 42 to 60 s at peak with a leader change every 3 s. The overload
offers 6,000,000 orders/s for 2.5 s, or for 4 s in the last two rows. Rows marked * had their disks in tmpfs.

| malloc | Replica RSS in the soak, MiB | Acknowledged under overload, orders/s |
|---|---|---|
| never maps, with the trimmer | see above | 1,460,000 and 1,490,000 |
| maps from 24 KiB (`ccc564a`) | 254 to 265 between history replays | 660,000 to 800,000 in three runs |
| maps from 1 MiB | creeps from 269 to 317 over four terms | 1,480,000 |
| maps from 24 KiB, at most 256 blocks * | 258 to 263 between replays | 1,210,000 |
| never maps, no trimmer * | not run | 2,070,000 |
| maps from 24 KiB, except after 500 ms of frequent page faults (`99d984f`, kept) | 255 to 262 between replays | 2,110,000 * and 2,230,000 |
| for comparison with it: never maps, with the trimmer * | | 2,000,000 |

**What failed.** `ccc564a` cost nothing at peak (p50 285 and 322 µs against 449 and 340), and halved the rate
under overload. The leader's queues then outgrow the prefaulted heap, and its core thread spent its time on page
faults and on the TLB shootdowns of `munmap`. **Wrong guess:** that a limit on the number of mapped blocks would
make the heap grow until mapping stops. Each freed mapping is taken again at once, so 428,000 faults remained.

**What it costs.** The first 0.6 s of an overload run at a third of the later rate. The leader then keeps its
high-water mark, 540 to 610 MiB, until it restarts.

**What remains.** A replica that resumes from a pause can find queries in its sockets that are older than its
entry cache. The history replay for them adds about 80 MiB for 5 to 10 s.

## Bytes per order follow the batch size

The 25% rise of the first design's run was no growth of evidence. Each batch costs a fixed number of headers,
reports and echoes, and a busier machine forms larger batches. Within one run whose machine went from loaded to quiet:

| Orders per batch | 83 | 57 | 44 | 33 | 24 |
|---|---|---|---|---|---|
| Bytes sent per order | 1,416 | 1,488 | 1,620 | 1,793 | 1,852 |

With the machine to itself, the short soak stayed at 23 to 26 orders per batch and within 2.7% in bytes per
order. The report now has the batch count, so that the two causes can be told apart.

## Result

One full soak at `68e2a6a`, with little other work on the machine. Minute means changed from minute 2 by at most
3.1% for the RSS of any process and 2.5% for bytes per order, with 34 to 41 orders per batch. 15 history replays
put three replicas above 290 MiB for 6 to 12 of 723 samples each, with a peak of 352 MiB.

Twice, a short soak that shared the machine with other peak loads (load average 55 to 60) could not hold the
rate. That is an overload, and replicas then grew to 420 MiB.
