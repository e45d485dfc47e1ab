# Leases

## The problem

After a gateway's SIGKILL, no close reached subscribers, so an engine could not cancel the members' orders. An order that
a member left behind in a 40 s outage committed long after its logout. A close must be the same for all subscribers, so
the state machine has to decide it, from input that liars can neither fake nor withhold for long.

## The clock

Only the last option was built; the others fell to the cases named.

| Option | Verdict |
|---|---|
| The client's wall clock | A wrong clock ends a live session, or lets liars keep a dead one |
| The log's time | It jumps by the length of an outage, and stops after a backward step of the clocks |
| The log's time, at most 1 s per batch | After an outage, two liars and one fresh statement put the third-highest clock anywhere in the outage, so a lying leader replays it in small steps. Large steps slow it instead |
| Each replica states how long it has seen the log commit; the (f + 1)-th highest counts | Chosen: 8 bytes in a statement that is signed anyway |

The vote on a late log time does not protect the new clock: one correct replica's statements and two liars' keep the log's
time current while the lease time stands still (mutant `stopped_lease_time_tolerated`). So the vote covers both clocks.
Correct replicas see different outages, so one can be ahead for good; its lead decays by 1/32, and a new term cuts it to 1.5 s.

A 40 s pause of three followers showed a fault in the existing vote: the remaining follower blamed the leader for clocks
that no leader could advance. It now judges them only while it hears from a witness quorum.

In 3 of 7,350 random runs, a session expired 10.6 to 10.9 s after the cluster's start. A replica measured its first batch
from the origin of the monotonic clock, and so counted 500 ms that it had not seen. The count now starts at that batch.

## The renewal

| Option | Verdict |
|---|---|
| The holder reads the lease time, and signs an expiry | A second round trip, and replicas' answers differ: the lowest of a quorum can be a liar's stale value, the highest a liar's future one |
| A counter; each renewal counts from the previous one | Once a lease has lost its last session and its record, liars can replay the old renewals slowly |
| A message to all replicas, outside any session | Needs its own acknowledgment, retransmission and defence against ingresses |
| An entry of one of the lease's sessions, which counts from that session's previous move or renewal | Chosen: the client needs no time at all, and the digest prevents replays |

The key is the lease's own. With the client's key and a public lease name, any client could join a lease and renew it.

Sharing a lease created two cases. A destroyed `Client` would stay open for as long as its neighbours renew, so renewals
release it. And a lying ingress can hide that the renewer's session was superseded, for one timeout per member: with 47 such
members ahead of a live one, trying them in turn let the lease expire (mutant `one_renewer_at_a_time`). Each lost renewer now
brings eight. Asking more members whenever a renewal is late was rejected, since an outage would wake all of them.

The duration, 11 s, is one renewal interval and two waits of 5 s. It leaves 4 s of the 15 s for the lag that liars can cause.

## Measurements

Virtual time from a power cut of the holder to the subscriber's close, one seed for each row:

| Case | Time |
|---|---|
| No fault | 9.5 s |
| The leader dies with the holder | 9.9 s |
| Two liars, each of the 20 behaviours | 9.5 to 10.5 s |
| Two lying leaders in a row that stop the lease time | 11.0 s |

Orders touch no lease state. Batches with clock statements scan the leases. For 20,000 sessions, in single runs on a busy
machine and without signatures:

| Work | One lease | 20,000 leases |
|---|---|---|
| One scan | 3 to 5 ns | 13 to 25 us |
| Opening all | 2 to 3 ms | 169 to 254 ms |
| Expiring all, oldest first | 104 ms | 379 ms |
| Expiring all from the end of the table (kept) | 0.5 ms | 5.6 ms |
