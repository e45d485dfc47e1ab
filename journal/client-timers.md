# The client's timers under loss and distance

A review gave the simulator datagrams, and ran distant replicas under continuing load. Both of the client's timers
turned out to feed on their own effects.

## The retransmission delay doubled with every loss

The delay is twice the last latency, and that latency included the wait for a retransmission. With every datagram
lost, five clients had 39 ingress timeouts and missed the 5 s of P5. A path MTU below 1,500 bytes does the same to large
entries, since the small probes still pass.

| Option | Result |
|---|---|
| Karn's rule: no sample from a resent request | Not built. A distant client resends before every answer, so it would never get a sample |
| Measure from the retransmission | Not built. The delay would converge to 0.7 to 0.8 of the true latency, so a distant client would resend every entry |
| Measure from the retransmission only if its answer took under a quarter of the wait before it | Chosen: no timeout in `DatagramScenario.StreamRepairsTheLossOfAllDatagrams` |

## Distant clients never stopped moving

With 260 ms between replicas and 40 ms to the memory nodes, a read waited 12 s. There were three causes.

1. The load read about 20 old slots per second, and each replica replayed 6 (116 replays in 18 s). This is overload,
   and remains. With a fifth of the reads, the longest wait was still 5.6 s.
2. After a move, an order takes 2.2 s there. Doubling from 0.5 s needs nine timeouts to pass that. Fourfold growth
   alone, the first guess, still left 5.2 s. With f = 0 it also reaches 8 s after two timeouts, so the factor is w + 1.
3. The timeout shrank to four times the latency of the fastest request, an order at the leader (300 ms), while a read
   of the latest slot takes up to 1,202 ms. It now shrinks to eight times, and no timeout follows the first 10 s.

## Floods and blocked UDP

One run each on a busy machine, over loopback, with 200 clients and 5,000 orders/s. The flood is forged datagrams of 64 bytes.

| Case | p99 | Longest |
|---|---|---|
| No fault | 6.0 ms | 17 ms |
| UDP blocked from the start | 4.2 ms | 12 ms |
| 910,000 datagrams/s over five socket indexes; none dropped | 4.8 ms | 22 ms |
| 1,470,000 datagrams/s at one socket; a third dropped | 69 ms | 113 ms |

## A flood could depose a leader on a slow link

`LyingCrowdScenario` first limited the leader's interface to 1 Gbit/s instead of its window. The leader was deposed
after 0.5 s. [saturated-leader.md](saturated-leader.md) has the remedy.

## An outage set the retransmission delay

In a random run with 30% datagram loss, an order waited 5.9 s after the last fault. A move had waited 0.7 s for a leader,
which made the next delay 1.85 s, and three lost datagrams in a row each cost that or an ingress timeout.

| Option | Result |
|---|---|
| Let the estimate at most double with each sample | Not built. After an outage, a burst of acknowledgments gives many equal samples |
| Limit every first delay to half of `ingress_timeout` | Dropped. A repeated query is forwarded again, and a distant read waited 13 s |
| Limit it only for entries and moves | Chosen at first; [queries followed](slow-recoveries.md): `DatagramScenario.LossAfterAnOutageIsRepairedBeforeTheIngressTimeout`. A client that hears nothing for 250 to 500 ms now resends one run, even if none was lost |

## What counts as a late reply

A timeout that an outage has raised makes each silent ingress cost seconds. One that never rises lets each move supersede the last.

| Change | Result |
|---|---|
| An answer does not count while an entry or an older query is pending | Kept. Replicas answer reads of old slots in an outage too |
| An ingress also acknowledges a move that the client has superseded there | Kept. With a timeout of 83 ms and slower commits, clients had no session after 10 s |
| Count one new replier per timeout, since all reply together at the end of an outage | Dropped. The timeout of distant clients grew too slowly: a read waited 14 s |
