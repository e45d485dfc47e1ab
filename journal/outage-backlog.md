# Draining the backlog of an outage

## Problem

On [separate machines](ingress-on-separate-machines.md#outages-miss-their-target), three replicas and three memory nodes
drained about 400,000 orders/s, so accepted orders waited 3.2 s beyond the first acknowledgment.

`OutageAtScale` reproduces it: the 2,000 clients of `peak`, four subscribers, 1 to 3 ms per message, 1 to 4 ms per disk write
and links of 4 Gbit/s. The outages leave 800,000 and 940,000 accepted orders.

## Causes

1. **The windows never grew.** The leader allowed as much as the third fullest sender had filled. With three replicas that
   is itself, and it filled only what it allowed. A follower's window also assumed 15 MB/s. Each ingress now asks for what it
   committed in the last allowed turnaround, so a window grows until bundles take that long, and the leader counts its own demand.
2. **Readers took each payload from up to three nodes.** They chose 3 sources of 5, whether or not those ran. With three
   nodes left, one suffices. Choosing the first running node of each reader's order put four of seven readers on one node, so the
   choice now rotates over the running ones.

| Longest wait after the repair, in s | Partition | Power cut | Orders/s |
|---|---|---|---|
| Before | 3.2 | 3.4 | 500,000 |
| Windows | 1.2 | 2.2 | 1,000,000 |
| Also sources, and the client's new timers, which were not measured apart | 1.0 | 1.9 | |

Each is one seed. With links of 1 Gbit/s, and before the sources rotated, it took 3.9 and 5.2 s at 480,000 orders/s. Such a
leader cannot exceed 630,000 orders/s to three nodes, of which 300,000 are new.

## Open

- Nothing was repeated on separate machines.
- There, 2 s passed between the start of the processes and a term. The simulator has no such cost, and needs 0.5 s.
- Clients time out behind a backlog of over 500 ms. Each moved about three times, and sent its entries again.
