# One definition of health

## Problem

With three disks returning `EIO`, hanging or deleted, trading stopped while `status` showed five healthy nodes
and the logs were silent. With three followers killed, `status` said not committing and `/health` answered 200.
Each view had its own rule. "Committing" meant an accepted write on a memory node, a decision on a replica, and
three such replicas in `status`. "Healthy" had two meanings, and neither asked whether the disk worked.

## Decision

Memory nodes do not lie, and every working replica writes to them at least once per heartbeat: the leader a batch,
the others an echo. So each memory node publishes two facts in its permission table: whether it is healthy, and
which replicas wrote in the last 2 s. Replicas derive their gauges from those. One function turns a node's gauges
into the state that `status`, `/health`, the `state` gauge and the log show.

Counting open links was the simpler option, but a paused replica keeps its links. Tracking echoes in each replica
would have repeated the logic, and taken the old echoes of a first report for new ones.

A disk is hung once a request is 2 s old. An idle node issues none, so the query for free space, once a second,
doubles as a probe. With memory durability the ring went on accepting writes for a dead disk until its 8 MiB
were full; it now stops at the first fault.

## The HTTP server

| Library | Result |
|---|---|
| cpp-httplib, as in Debian 12 | Took 64 MiB of one request line. 200 idle connections raised the node from 28 descriptors to 224 |
| CivetWeb 1.15 (`91fa2b3`) | Passed both tests. But Debian builds it without IPv6 and it cannot adopt a socket, so a node on `::1` could not start. Stopping it took 2 s |
| **libmicrohttpd** | Passes both with one thread, and takes the listener that the node opens itself |

## Alerts

`max` and `sum` over replicas let one liar choose the result. A median is not enough either, because a liar can
export many series. The rules reduce each instance to one Boolean vote. The rule tests showed one more route: two
series that differ only in `severity` collide once the rule sets that label, and the whole rule then fails.

## Mirror progress

`mirror_remaining_bytes` extrapolated from the batches present, or assumed 1 KiB each. For 16 KiB batches it said
40,960 bytes instead of 661,983. A node now sends its gaps with its status, and each peer answers with their size on
its own disk. That includes the peer's padding, so after a light load less is transferred. An exact count would
need one more stored field per checkpoint.
