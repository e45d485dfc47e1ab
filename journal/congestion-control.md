# Congestion at a saturated leader

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

**Problem.** On small machines, clients waited up to 8.3 s ([failure 8](multi-machine.md#failure-8-saturated-machines)).

**Method.** [The emulation](reads-behind-a-backlog.md#reproduction) runs 14 nodes in network namespaces on one machine:
2 cores per replica, 1 per memory node and 3 per load generator, 9 µs per packet, and 30% of each core taken away. The
black-box recorder offers 300,000 orders/s from 2,000 clients. The standard schedule has two power cuts, 14 s without
clients, 1% loss, a four-way split of 28 s, the leader cut off from its clients, and three memory nodes cut off.
**It is not a check on separate machines, and it has been optimistic before.**

## What the traffic showed

A count of frames by type showed that the cluster never left its congested state, even 20 s after a fault.

| Per second, 20 s after a fault | Before | With the pacer |
|---|---|---|
| Orders acknowledged | 190,000 | 275,000 |
| Submissions | 11,000 | 8,500 |
| Escalations and offers, at each replica | 4,000 | under 100 |
| Bytes of escalations, at each follower | 5 MB | under 0.1 MB |
| Direct attestations | 30,000 to 49,000 | under 800 |

Clients sent two entries per round trip, however long that was. The round trip therefore grew until the packet rate fitted the
leader, at about 330 ms. That is beyond both the leader's network queues and the escalation timeout.

## Steps

Each row adds to the one before unless it says otherwise. These are single runs, and runs of one build differ by up to
1 s. Rows marked * had another schedule, so compare only their waits.

| Change | Longest order, session (s) | Orders (millions) | Leader changes | Outcome |
|---|---|---|---|---|
| `253064e` | 6.9, 6.2 | 21.3 | 10 | |
| Entries of at most 4 KiB | 3.9, 6.5 | 21.6 | 11 | Failed `OverloadScenario.Backlog*`: where entries are the limit, throughput falls with their size. The size now follows the confirmed rate. |
| Offers served by the client's last service; only the oldest entry while over 64 offers wait; fewer attestation requests | 3.8, 6.5 | 19.5 | 16 | The first is kept. The others cut the followers' bytes by three quarters, which more small packets used up, and they would let a liar ration more. |
| An interval of three smoothed latencies* | 4.5, 4.2 | | 6 | The congestion ends within seconds. A failover would trigger it too. |
| The same, from two slow round trips in a row | 5.5, 6.0 | 26.1 | 9 | Followers requested 250 escalations a second, but could forward under 100, in FIFO order. |
| One queue, requests only with capacity; a complaint after one confirmation* | 4.9, 5.3 | | 11 | Openings waited 2 s at a connected leader. |
| A burst of 128 signatures, and batches that end early for more; longer timeouts in a term's first second* | 4.5, 3.7 | | 14 | The first run within 5 s. Every power cut still ended in a false accusation. |
| Longer timeouts under overload instead; 1.5 s for a replay* | 3.9, 3.9 | | 5 | |
| `d67b597` | 4.2, 4.1 | 28.0 | 5 | |

Two changes did nothing for three splits and a power cut with f = 0, where the longest wait was 3.8 s: 100 handshakes per
address instead of 32 gave 3.8 s, and attestation requests for only the oldest entry 4.1 s.

**Wrong guesses.**

- That the waits after small entries had a cause of their own. They went away with the large entries, so they were probably
  the overdraft of an earlier one.
- That first handshakes were too slow. They took about a fifth of a replica's two cores. The leader checked at most 8
  signatures per burst of batches, and built one every 10 to 30 ms.
- That packet loss caused the accusations after power cuts. A trace showed the leader deciding heartbeats for 0.4 to 0.9 s
  while it still replayed the log and admitted nothing.

## What reviews found

Each concession to a slow leader is one to a liar too. Three reviews reproduced these, mostly in the simulator.

| Finding | Fix |
|---|---|
| Judging only the latest batch let a leader hide a slow clock behind heartbeats for 23 s | old timestamps are ignored only for 1.5 s after a restart |
| A constant round trip of 100 ms was paced to 480 ms | none; see below |
| Two clients could raise the leader timeout; a liar could feign overload and double its rationing | overload needs 32 waiting clients, none waiting for 1.5 s |
| Idle clients renewed that state, since only the latest turn's wait counted | the longest wait in the queue counts |
| A liar that sequences only escalations, just in time, was never deposed; this is older than these changes | a wait of 3 s is an accusation |
| That accusation came from lagging followers too, and was never withdrawn | it waits for the applied batches, and ends with the wait |
| 100 clients kept a read-only client from exposing a censor for over 20 s | timed barriers wait in a FIFO: 1.0 s |
| Openings could starve orders | at most three batches in a row end early; the burst is 64 |

**A fix that failed.** `dff3142` paced only the delay above the lowest recent latency. It passed the standard schedule four
times, once with f = 0, in 4.4 to 4.95 s. It then **failed a longer schedule**, with 6.0 s for an order and 8.6 s for a read.
Sessions that open during congestion take it for their path's latency: the followers saw over 2,000 escalations a second
in 69 of 137 samples, against 30 of 139 at `d67b597`. `72c3651` restores the absolute threshold, and gave 37 of 140. Distant
clients must raise `escalation_timeout_us`. The kernel's minimum round trip of a follower's link might serve both; it was not tried.

Not fixed: two rationing leaders in a row exceed 5 s, and a few hundred clients with 64 KiB escalations can depose a
correct leader with a slow commit path once in 10 s.

## Result

| Commit | Schedule | Longest order, session, read (s) | Orders (millions) | Leader changes | Verdict |
|---|---|---|---|---|---|
| `253064e` | standard | 6.9, 6.2, 4.4 | 21.3 | 10 | fails P5 |
| | | 6.6, 5.8, 4.4 | 21.4 | 13 | fails P5 |
| | | 5.9, 6.0, 4.1 | 21.4 | 13 | fails P5 |
| `72c3651` | standard | 3.9, 4.5, 3.8 | 28.4 | 7 | passes |
| | | 3.9, 4.3, 4.0 | 28.0 | 9 | passes |
| | standard, f = 0 | 3.7, 3.8, 3.6 | 29.4 | 11 | passes |
| | longer: a 40 s partition, minority and one-way cuts, process faults, a wipe, two liars | 3.0, 3.7, 3.4 | 63.2 | 36 | passes |

These are all runs of both commits, with a trace of frame counts compiled in; they did not alternate. No run lost, moved or
doubled an order. **The margin is thin:** `d67b597`, with the same pacer, took 5.6 s once with f = 0, after the split, while
the load generators' cores were 90 to 97% busy. Nothing was changed for that case.

On loopback, in alternating runs against `253064e`, three each:

| | `253064e` | New | New commit |
|---|---|---|---|
| `peak` on disk, p99 (ms) | 2.6, 2.7, 20 | 2.6, 2.8, 2.8 | `7d360cd` |
| `submit` of 10,000 orders of 8 KiB (ms) | 457, 463, 606 | 536, 552, 554 | `7d360cd` |
| `peak` in memory, p99 (ms) | 1.1, 1.3, 2.1 | 1.4, 1.5, 2.2 | `dff3142` |
| Gap after a leader crash; a pause (ms) | 29, 31, 34; 110, 121, 123 | 22, 26, 29; 120, 120, 124 | `d67b597` |
| 3,360,000 orders/s offered, millions served a second | 1.7, 2.2, 2.3 | 2.0, 2.1, 2.1 | `d67b597` |

Steal reached 11% in the last two rows. All ranges overlap, but large orders may have become slower: a new session starts
with entries of one such order.

## A regression at peak

With overload also doubling the time for forwarded entries, `LyingLeaderTest.IsDeposed/slow` failed at 300,000 orders/s: a
leader that slows down gradually looks overloaded, kept its term for 7.2 s, and delayed an order by 6.5 s. Overload now
lengthens only the leader and abort timeouts, and the test passes. The results above predate that change. After it
(`daad887`), one run of the standard schedule passed with 4.4, 4.1 and 4.8 s, 27.5 million orders and 9 leader changes.
