# A saturated leader, and a liar that poses as one

## Problem

Followers allowed a nearly full window the time that it takes at `min_leader_bytes_per_second`, and smaller bundles
nothing. That was wrong in both directions.

- Flooding clients deposed a correct leader on 1 Gbit/s. Five copies of one window take 10 ms to send, and the small
  bundles of other ingresses waited behind them in the link. With real processes behind `tc tbf`, two flooding clients
  caused 8 leader changes in 7 s.
- At the bytes of `peak`, a leader that delayed bundles by 45 ms filled the windows, and so earned that delay. It kept its
  term, with medians of 1 ms for its own client and 67 to 84 ms for the others.

The first guess was that the ingress reads and discards too much. But the flooders of that scenario stay within their
queues. The queue that matters is the leader's own output.

## Keeping the queue out of the link

| Option | Result |
|---|---|
| Excuse a small bundle for all bytes decided meanwhile | Not built. A liar pads the log and delays everyone by 87 ms |
| Propose only while the sockets have no backlog, with `TCP_NOTSENT_LOWAT` | Not built. By estimate the kernel still holds two or three segments of 64 KiB per socket, 10 ms in all, and a switch's queue is invisible |
| Size the window by the commit time, as TCP Vegas does | Not built. Slow disks and jitter look the same, and followers could lie about their allowance |
| A rate limit from pings to the memory nodes, applied only while followers relay | Chosen, with fair queueing among the ingresses |

The first version took the shortest ping of 20 ms, as CoDel does. One client's bursts of 256 KiB drain completely, so it
saw no queue, and the leader was deposed. It now weighs by time, like the followers. That is sensitive to jitter, and a liar
can always relay, so the limiter gives up for 10 s if the lowest rate does not remove the queue. Requiring complaints of w
followers was rejected: two liars can stay silent, and then vote with one correct follower.

In the simulator, with two hostile votes and 1 Gbit/s, no flood of 21 patterns changed the leader. A light ingress had a
median of 2 to 6 ms, and the log carried 84,000 to 99,000 orders of 1,000 bytes in 4 s, of a possible 100,000. The exception was
an ingress that offered exactly its fifth of the link beside four floods: 70,000 orders, and a median of 563 ms. With the
real processes, on a busy machine and in one run each, no leader changed, and the light clients' median fell from 21 to 10 ms.

Twenty clients that read their own 40 KiB entries also deposed the leader. Large replies now have their own rate.

## What explains a delay

A correct leader on a slow link and a liar that imitates one send the same bytes at the same times, so no rule separates
them without a reference. The operator's key is one. The other is now what the follower measures of its own link.

| Step | Gain |
|---|---|
| Only work that was decided during the wait counts, up to n times the ingress's undecided bytes | Large single bundles behind a flood earn no vote. Alone, it let a liar add 15 ms at 8 MB/s on 1 Gbit/s |
| That bound drains at the required rate, as a fair queue would | The liar of 8 ms at peak, which had stayed, is deposed |
| After 2 s of overload, the required rate is half of what the follower can send | The liar of 45 ms is deposed at peak on 10 Gbit/s |

Rotating a saturated leader, as Aardvark does, was rejected because any client could then change the leader.

With delays of 4 to 45 ms, with and without padding, the worst liar that kept its term had these medians, in ms:

| Links | Load | Its own client | The others |
|---|---|---|---|
| 10 Gbit/s | 28 MB/s, as `peak` | 1.2 | 9.0 |
| 1 Gbit/s | 2.8 MB/s | 1.2 | 5.6 |
| 1 Gbit/s | 5.6 MB/s | 3.0 | **14.5** |
| 1 Gbit/s, with a quarter of all sizes and rates | as 12.6 MB/s | 4.8 | **30** |

The last two rows are a price of the change: the old rule excused nothing below 3 MB/s per ingress. A relaying ingress has
one bundle in flight, which grows with the delay and earns n times its size. A correct leader under a flood needs that time.

## Open

- A leader whose link is under half as fast as its followers' is replaced after 2.5 s of overload.
- Each sender has a share per forwarded ingress too, so two lying replicas can take more than two fifths of a saturated link.
- The cost on loopback is not established. With 8 KiB orders far beyond capacity, on a busy machine, three alternating runs carried
  27,000, 19,000 and 10,000 orders/s, against 36,000, 21,000 and 8,000 before. An order missed P5 in two of them, and in one before.

## A network below the minimum rate

On separate machines with an MTU of 1,500, 1% loss, 2% duplicates and 5% reordering, the leader changed every second for five minutes at only
8,000 orders/s. The floor had doubled to its limit, but the required rate had stayed. A simulated link of 500 KB/s reproduces that:

| At each doubling of the floor, the rate is divided by | Terms in 60 s | The last change |
|---|---|---|
| 1 | 46 | none |
| 2 | 29 | after 40 to 45 s |
| **4** | 19 | after 15 to 20 s |
| 8; 16 | 18; 12 | after 15 to 20 s; 5 to 10 s |

A larger divisor also gives a later liar more room, so the smallest one that ends the changes in 20 s was chosen.
