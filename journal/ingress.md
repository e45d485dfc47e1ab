# Every replica is an ingress

## Problem

In 0.1.0 the backlog waited inside the leader, which is the party that followers judge. They could not tell overload
from censorship, and three rounds of thresholds ([overload.md](overload.md), [congestion-control.md](congestion-control.md))
did not change that. One client could install a leader that held all others at 475 ms, a leader that was stopped 70% of
the time stayed, and 15,000 clients collapsed after a failover.

The principle is Prime's: bound the leader's work, and a deadline becomes fair. Clients lose their vote.
[docs/internals/ingress.md](../docs/internals/ingress.md) has the result; this file has the replica side's wrong turns.

## Size

| | Before | After |
|---|---|---|
| Lines in `src/sequencer` | 4,453 | 4,489 |
| Lines in `src/session`, which now also reads format 1 and has leases | 1,081 | 2,335 |
| Lines in `src/client` without `api/`, also with leases | 3,351 | 4,054 |
| Message types, client and operator + between replicas | 21 + 4 | 10 + 6 |
| Lines with a duration literal in `src/sequencer` | 37 | 13 |
| The same in `src/session` and `src/client` | 14 | 9 |

The code did not shrink: the query relay and the bundle sender replace what the escalations took. Six of the 13 belong
to the protocol: the turnaround floor, the vote level, the sample duration, the load period, the longest submission
interval and the placement hold-down. The other seven are those of replays, shutdown and revocation, unchanged.

## One meter instead of a timeout and a median

The plan had a timeout for the oldest bundle, and a median over 1 s. By argument, before any code:

- A median over bundles is wrong. With one bundle in flight, turnarounds of 1, 1 and 290 ms have a median of 1 ms, and
  nearly every order waits for the third. It must be weighted by time.
- Weighted by time, the timeout is the same test: a leaky bucket that fills while the oldest bundle is overdue.
- The threshold is a third of the time. A leader that is stopped 70% of the time is late for less than that.
- Empty bundles from idle ingresses were dropped. A leader can serve them promptly and delay the rest, so they would
  only drain the meter, and they cost an idle cluster disk writes.
- There is one meter per ingress, or a liar's timely relays would hide a victim's late ones.

A hole remains: a leader can delay only the bundles of a client that submits rarely, since entries name their client.

## What explains a delay

The first version allowed 4 ms plus four durable round trips to the memory nodes. It passed 150 random seeds, and failed these:

| Case | Result | Change |
|---|---|---|
| 260 ms between replicas, 40 ms to memory | 6 further terms in 6 s | statuses echo their send time; the round trip to a follower counts |
| f = 0, replicas partitioned 2 to 3 | a new term every 0.55 s | with f = 0, no vote without a path to the leader |
| 2 batches of 8 entries in flight | a quiet client waited 364 ms, partly in the window | bundles in flight are limited by the pipeline too; only backlogged clients get the queue's interval |
| A liar delays bundles 3.9 ms and forces relaying | one median over 10 ms above the favoured client's | the floor is 3 ms |
| The leader waits for trims under a backlog | correct ingresses relayed; levels up to 134 ms | see below |

A leader that delays only its own memory writes by 8 ms is deposed. That is intended: no test tells it from a liar.

### A saturated leader

No follower's probe sees a queue on the leader's link. The first remedy was wrong. A relaying ingress sent one bundle at
a time, and the leader shrank all windows once w ingresses relayed. On a busy machine, `leader_crash` then had a p99 of
8 to 20 s against 40 to 170 ms for 0.1.0: a brief stall cut the throughput below the load, for good.

Now full bundles stay pipelined, and a nearly full window earns the time that its bytes take at
`min_leader_bytes_per_second`. With a leader on 1 Gbit/s and 50 MB offered at once, the simulator shows no vote. The
price is that above this rate a liar can pose as a slower machine. I found no test that separates the two, so the rate
is the operator's statement about the hardware. [saturated-leader.md](saturated-leader.md) replaces this rule.

Five fixed windows of 256 KiB also carry only 170,000 orders/s at a commit time of 100 ms, so a window grows with the
allowed turnaround. The leader follows the w-th fullest, which liars cannot raise. Sizing the leader's own window by
its own probe was wrong: the probe includes its queue, the backlog moved from the fair scheduler into the window, and
the client with the most bytes outstanding got 2.4 times the mean.

At a load average of 100 to 120 on 32 cores, where the servers got 4 cores, single runs still collapsed: `leader_crash`
had a p99 of 18 s (0.1.0: 11 s), and `peak` had 10 leader changes. A starved leader is a stopped one to its followers.

## Fair shares

Twenty backlogged clients shared one ingress, and the one with twice the bytes outstanding got 1.93 times the mean.
The target is 1.5, and it is missed. My guess was that a backlogged client times out, moves, and has nothing queued
meanwhile. Letting it keep the rounds that it missed gave only 1.76, and was not kept. Among clients that stay
backlogged, the scheduler is within 5% (`SubmissionSchedulerTest.OneLargeEntryAtATimeEarnsNoLargerShare`).

## Succession

Skipping the leaders that this replica had voted against failed its test. The term ends at the third vote, so the
others remember nothing, and the memory nodes enter the third highest request. Every replica now records a leader that
lost its term while connected.

## Answers name their client

A replica takes the client and the link's key from the ingress, since a replaced key is in no state. An ingress could
pair one client's identifier with another's key, and get valid MACs on the wrong session's facts. The digest now covers
the client (`QueryServiceTest.IngressCannotPassOffOneClientsAnswerAsAnothers`).

## Placement

At first, clients left the leader above `leader_ingress_max_rate`. Its default of 20,000 entries/s was a fifth of the
rate at which the leader's machine saturated in [multi-machine.md](multi-machine.md). It was not chosen by measurement, and
`leader_ingress_commit_time_us` replaced it.
