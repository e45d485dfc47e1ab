# The gateway

## The problem

In 0.1.0, one thread visited every connection after every poll, and saturated below 30,000 orders/s with 2,000 members.
Each member cost six descriptors. A login from sequence 1 walked the account's entries backwards through the replicas
while its orders waited: eight of ten members had no answer after 66 s. A dead gateway closed no session, and no fill
could reach a member.

Only the chosen options below were built; the others were judged on their cases.

## Threads

| Option | Verdict |
|---|---|
| `SO_REUSEPORT`, each thread accepts | Two logins of one account reach different threads, so "the newest wins" needs locks. Password guessing shares a thread with orders |
| One thread authenticates, and a hash of the client selects the worker | Chosen. A plain remainder was the first version, but members spread over four gateways by remainder would use two of eight workers |

A round updates only the connections that had an event. Feeds have their own workers, since a replaying subscriber fills a core.

The first version started every login in the round of its arrival. With 15,000 members, 15,247 logins reached their 5 s timeout
and were repeated, and 1,205 accepted ones had to log in again. A round now starts two, and the timeout runs from that start. Then 200
timed out and none was dropped; all were in after 10 s instead of 20 s (one run each, at a load average of 60).


| Option | Verdict |
|---|---|
| A faster walk through the replicas | Reads every batch that holds one of the member's entries, on the machines that order. It cannot find messages addressed to the member. Kept for gateways without the stream key, and for short replays during a rebuild |
| A subscriber per login | At 2.3 million orders/s, two billion orders take 15 minutes for every member |
| A file per account | 20,000 files whose ends must agree after a crash |
| An LSM tree keyed by account and number | Compaction rewrites data that never changes |
| SQLite rows of ready-made packets in arrival order, with an index by stream and number | Chosen: one transaction covers all streams, data is appended once, and the oldest rows go first |

A row has a checksum, because SQLite returns a damaged blob without complaint (`StreamStorageTest.DamagedChunkIsDetected`).
A gap is stored as a range: a library client chooses its order numbers, and one `J` per number would let it fill the disk.

Live readers are pushed to. Pulling from the unstored chunks was simpler, but a reader one message behind at the moment of a
store would then wait for that transaction.

## Numbering with fills

Answer *n* belongs to order *n*, so any gateway can number answers from any retained slot. A stream with fills needs the count
of all earlier fills, which the log does not state.

| Option | Verdict |
|---|---|
| Sequence number = order number + count of fills | A gateway that starts in a truncated log knows neither term for a fill that precedes the member's next order |
| The state machine counts per recipient | Replicas would learn who trades |
| The engine numbers each recipient's messages | Survives retention, but not two engines, and does not order them among the answers |
| Count from a configured slot, with the configuration in the session name | Chosen |

The cost: once retention has removed that slot, the count lives only in the gateways' indexes. A gateway without one refuses such
logins until it gets a copy or the operator starts a new session. Writing the counts into the log now and then would remove
that step; it needs a client identity for gateways.

A subscriber started one checkpoint earlier than its first slot needs, for the session events before that slot. When retention
reached the end of an idle log, a restarted gateway therefore discarded a complete index. A subscriber without an event callback
now starts at the checkpoint itself.

## Logout

Dropping unsent orders at the Logout Request would break clients that send orders and a logout in one write. Waiting for all of
them lets a backlog commit long after the member has left. The gateway waits one second, and then aborts the session. It keeps the
`Client` until the close is in the log; 0.1.0 dropped it after 30 s.

## Measurements

All on a 32-vCPU machine shared with compilers, at a load average of 65 to 115. They show orders of magnitude only.

| | Result |
|---|---|
| Ten concurrent logins from sequence 1, 1,000,000 stored answers each, no other load; three runs | 6.6 to 26 million messages/s each |
| Rebuilding that index, from full entries | 0.84 s |
| 2,000 logins from the process's start, 8 workers; four runs | 1.56, 1.81, 2.09, 2.16 s |
| Descriptors with 2,000 members | 2,133 |
| Gateway CPU time for the 4.5 million orders of `peak` | 22 s; in another run's profile, 54% was in the kernel |

The replay figure is the best case, since those answers were dense. A quiet member has one row per five seconds.
Latency could not be compared: the generator itself was seconds late, with the library too. Two overloaded gateway runs, at
300,000 and 150,000 orders/s, had orders that waited 6 s and 14 s; none was lost or doubled.

## Latency at peak

Memory durability, single runs of 2 to 3 s; p50 and the p99 of the median window, in µs.

| Change | |
|---|---|
| None | 1,229 / 5,472 |
| The order threads poll | 930 / 6,324 |
| The leader uses 2 I/O threads instead of 6 | 602 / 4,841 |
| 3 I/O threads, 6 generator threads, and resident heaps | 471 / 985 |

Nodes, gateway and generators had 34 busy threads on 32 cores, while the leader's six I/O threads were 70% idle. An ingress now uses further
threads only as it gets more links. An order costs the gateway 17 µs, three quarters of it in the kernel's TCP.

With disk durability, ten minutes had a p99 of 21 ms although the median window had 1.9. One cause was [retention](disk-writes.md#the-interrupt-core). And every 5 s the index wrote and synced
18 MB twice, on the memory nodes' disk. In transactions of 128 KiB, those spikes are 2 to 4 ms instead of 15 to 20.

### Threads and congestion control

Three alternating runs of 4 s on an idle machine, with memory durability; p99 in ms. The library had 0.30, 0.35 and 0.59.

| Variant | p99 | p99 of the median 100 ms |
|---|---|---|
| 8 order threads | 2.7, 3.5, 4.1 | 0.85 to 1.0 |
| CUBIC instead of BBR on all links | 2.5, 2.5, 2.8 | 0.78 to 0.94 |
| 10 order threads | 2.7, 3.1, 3.2 | 0.88 to 1.8 |
| 2 I/O threads and 8 generator threads | 1.8, 1.8, 2.3 | 1.0 to 1.3 |
| 6 order threads; chosen for the benchmark | 1.3, 1.4, 2.0 | 0.86 to 1.3 |

Fewer polling threads shorten the tail and leave the median window alone, which points to a lack of cores. No variant's median window
is within twice the library's p99 of 0.35. With disk durability, CUBIC won two of three pairs, so BBR stays.
A fifth of the cores was the first rule for the benchmark. On 8 cores that is one thread, and an order waited 6.7 s while 2,000 members logged in again.

## Replays during an index update

One thread wrote the updates and read the replays, and an update takes about 400 ms of every 5 s at peak. With two members logging in
from sequence 1 every 150 ms, the longest order waited 424, 434 and 937 ms.

| Option | Result |
|---|---|
| A second connection and thread for reads | Not built. It would still lack the messages of the unfinished update |
| Read between the update's transactions, and retry at a message that is not written yet | A wrong guess: 346, 423 and 439 ms. Every replay ends in that update, so it waits until its stream is written. After 10 minutes, 2 of 13 replays had 108,000 messages/s |
| The same, but unwritten messages come from the update in memory | Chosen: 26, 27 and 29 ms, on another machine and with 6 order threads instead of 8. The 10 minutes were not repeated |

The update gets as much time as the replays have just taken, so that thousands of them cannot make the index lag.

In that run of 10 minutes, with 2 GiB of retention, p99 was still 20 ms against 2.2 in the median window. The cause was not isolated.

## A deposition during logins

On separate machines, followers deposed a correct leader for `censorship` while 2,000 members logged in again. `gateway_crash` did not
show that in six runs on an idle machine, three of them with `leader_ingress_commit_time_us = 0`. Neither did two runs in which 2,000 of 6,000
members reconnected under load, on 32 and on 8 cores. With 50% steal, one run of `gateway_crash` had two such depositions. That suggests a leader
short of CPU, which `LeaderMonitor` cannot tell from a slow liar; it is not proven for the separate machines.

## Ten minutes with and without that wait

`gateway_replay` first ran, with 8 order threads and [a version whose replays waited for index updates](#replays-during-an-index-update).
After 10 minutes, 11 of 13 replays reached the target of 200,000 messages/s; the median was 1.9 million, and the lowest 108,000. The other members'
p99 was 20 ms over those 10 minutes, 2.9 ms in the 200 ms after the logins, and 17 ms in the next 1.8 s.

Without the wait, the lowest of 13 replays was 790,000 messages/s. That run had 28% steal, and a p99 of 12 s from the scheduled send.
