# Overload and escalation

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

**Problem.** A client cannot tell an overloaded leader from a censor, so under overload all clients run
the censorship protocol at once, and that adds load.

All runs are single runs on a 32-core machine that was compiling at the same time (load average 45 to
80), with all five memory nodes on one disk. Counts of complaints are meaningful; rates are only
indicative.

## Real processes

`peak.json` at 3,000,000 orders/s for 5 s, which is 15 million orders and over three times what the disk
took. Each row adds one change.

| Change | Durability | Acknowledged | Complaints | Leader changes |
|---|---|---|---|---|
| Clients push escalations of up to 64 KiB to all replicas | disk | 1.9 million | 132 | 6 |
| Above 2 KiB, clients offer and followers pull 250 a second | disk | 6.9 million | 1 | 3 |
| Complain of withholding after 1.5 s instead of 0.5 s | memory | 6.8 million | 0 | 1 |
| Entry pacing in the client (two runs) | memory | 13.1 and 15.0 million | 0 | 0 and 2 |

The remaining leader changes came from the progress timeout, while the leader's core thread was partly
idle. The likely cause is that all five memory nodes stall on the one disk together. In the last row,
quiet clients had a median latency of 2.1 and 1.1 s, against 7.7 and 4.7 s for all orders.

**Wrong guess:** that escalating only the oldest entry is small. Under overload an entry is full, 17 KB,
so 2,000 clients still pushed 170 MB per timeout.

On separate machines with 1.4% retransmissions, single clients' withholding complaints deposed a correct
leader every 10 s, which is the whole complaint budget. No timeout separates a stalled TCP connection
from a liar. But one victim does not need a new leader, since direct attestations serve it. Complaints
without evidence now need a quarter of the open sessions.

## Simulator

With a window of 2 batches of 8 entries, followers deposed a correct leader: one timer covered a whole
escalation of hundreds of entries, more than the leader could sequence in 400 ms. A timer now covers at
most one batch. By the same arithmetic, a fixed 4 MiB of undecided batches is 700 ms on a 6 MB/s path,
so the window now shrinks while commits take over 100 ms.

Two censors in a row missed the 5 s bound (seed 2065), partly because the second term waited for a new
escalation. Followers now carry escalations into the next term, and the forwarding timeout is capped at
800 ms instead of 1.2 s.

## Prefetching did not pay

A microbenchmark of the leader (60 entries a batch, 2,000 Zipf clients, L2 flushed between steps) gave at
best 120 ns to accept an entry, 58 ns to batch it, 303 ns to apply it with its digest and MAC, and 30 ns
to relay it. In four alternating runs, applying took 303 to 495 ns as is, 331 to 548 ns with client state
and keys prefetched for the batch, and 273 to 415 ns with the cache rings prefetched too. That is within
the noise, so the code was dropped.

## One busy client stalled after a reconnect storm

On separate machines, one busy client twice got no acknowledgment for about 5 s just after a long partition
healed. Followers request offered escalations at 250 per second in arrival order, so after 2,000 offers the last
waits 8 s. That cause is inferred, not traced. A client that offers again without having made progress now goes
to the front.

## Three times the capacity

`scripts/benchmark --suites overload` bisects for the highest rate whose backlog does not grow over 5 s. One
search gave 1,120,000 orders/s, and 3,360,000 offered then gave 1,890,000 with no leader change. That capacity
is probably set by the busiest client: 5.4% of the load with a window of 1,024 orders allows about 17 ms per
round trip. The whole cluster's limit is near 2,200,000, and 6,000,000 offered gave 2,230,000.

Two runs at 6,000,000 offered, during the heap experiments, each changed the leader twice, and a third once. In the
first two the rate fell below 150,000/s for 100 ms or more, probably because other programs used the shared disk; the
third ran under a page-fault profiler. None of the three used the final heap design.
