# C1: reads blocked their session, and a stall at peak sustained itself

Independent testers (models) of the core and the library found it.

## Symptom and cause

After a 5 s outage at peak, or a 2 s leader pause with one busy client, orders waited 11 to 19 s. Without any fault, a few thousand
reads of old slots stopped their client's orders, and 200 pending reads hid a revocation.

1. A slow read ran the session's timeout, so the session moved. The move's query then waited behind all reads: in the client's window,
   in the ingress, and for the replica's only replay.
2. A read of an own order returns its whole entry. After a stall an entry holds up to 256 orders, and it was sent once for each read.
3. A replay served the oldest lookup and then ended, so the next one started at a checkpoint again.

## Fix

- Queries have a class, read or session, with separate windows, queues, limits and replays from the client to the replica.
- `ReadRouter` takes late reads to another replica without moving the session. The client keeps each ingress's statements apart, so a late
  answer always counts, and this timeout need not grow.
- `SlotReader` sends its queries in slot order, and one answer completes all reads of its entry.
- `ReplayQueue` serves lookups in slot order, and continues a suspended replay.
- An ingress ignores a repeated query whose answer it has queued.

With only these changes, an order still waited 24 s behind 4,000 reads of 32 KiB entries. The replicas computed each answer about eight times.
The remaining shared queue was the link: a window of answers is 4 MiB, and retransmissions and each change of ingress repeated it. The client now
awaits about 256 KiB, retransmits no query while earlier ones are being answered, and repeats only its oldest read at a new ingress until that
has answered one.

## Cost

A replica can hold a second replay cache. A hung ingress that only reads have noticed keeps an idle session for up to 1 s longer.

## Tests

`ReadBacklogAtScale.*`, `ReadTest.QueryOfAMoveOvertakesAllPendingReads`, `QueryServiceTest.QueryOfASessionWaitsForNoReadAndSharesNoLimit`,
and the regression tests `library/pending_reads_expire_leases`, `library/revocation_hidden_by_reads` and `core/old_reads_expire_leases`.
All three scenarios, at a sixteenth of the peak with 15% reads, fail on 0.2.0; after the leader pause, a read waits 12.9 s there.
A unit test that required slow reads to move the session now requires that only the reads move.

## Runs at peak

All runs at `0ae4782`, on 32 idle cores with at most 0.15% steal. None had a violation, and each acknowledged every order.
The figures are the longest waits after the repair, in ms.

| Workload | Orders | Reads |
|---|---|---|
| `outage_at_peak` | 483, 707, 342, 368, 388 | 506, 505, 347, 338, 478 |
| `leader_pause_with_hot_client` | 130, 131, 132, 132, 132 | 112, 112, 114, 113, 112 |
| The outage, with 15% reads | 378 | 532 |
| The pause, with 15% reads | 133 | 131 |
| The outage, with a leader that equivocates before it and one that forges after it | 526 | 1,359 |
| Three outages of 4 to 5 s | 581 | 521 |

All runs at `3075501`, on 24 cores while testers used the other 8. Further testers may have shared the 24 in the last three runs.

| Workload | Orders | Reads |
|---|---|---|
| `outage_at_peak` | 796, 897, 846, 849, 913 | 507, 581, 426, 544, 558 |
| `leader_pause_with_hot_client` | 141, 159, 157, 545, 614 | 234, 121, 115, 521, 1,010 |
| The outage, with 15% reads | 1,048 | 561 |
| The pause, with 15% reads | 560 | 1,266 |
| The outage, with a lying follower and a forging leader | 2,658 | 787 |
| The pause, with two lying followers | 1,898 | **24,196** |
| Three outages of 5 s | 3,896 | 1,890 |
| Three pauses | 2,813 | **8,133** |

The two bold figures are [an open bug](bug-reads-fall-behind-the-cache.md).

## Cost to the main job

`peak` ran alternately on `b1a8ac1` and on `7900395`, which has the fixes of leases, reads, clocks, links and disks, on another idle
32-core machine. The medians differ by less than the range of either commit.

| Commit | p50, ms | p99, ms | Steal, % |
|---|---|---|---|
| `b1a8ac1` | 0.92, 0.95, 0.82 | 2.4, 2.2, 1.5 | 0.11, 0.06, 0.01 |
| `7900395` | 1.08, 0.88, 0.88 | 5.9, 1.8, 1.7 | 0.56, 0.02, 0.01 |
