# The waits of 5 to 8 s in random runs

## Problem

About one seed in 2,500 missed the 5 s of P5. Every change reshuffles all schedules, so single seeds prove nothing. The
measure is the tail: `--report-waits-ms` prints the longest waits of passing seeds too, and a few thousand seeds show each cause.

| Code | Seeds | Over 3 s | Over 4 s | Failed |
|---|---|---|---|---|
| Before | 6,000 | 7 | 5 | 3 |
| Causes 1 to 5 fixed | 100,800 | 27 | 5 | 1 of P5, and 2 of cause 7 |
| Causes 1 to 7 fixed | 300,000 | 65 | 13 | 4 of P5 on lossy networks, 4 of causes 8 and 9, and 5 through faults of the harness |

The fixes were measured together on random seeds. Each has a scenario that fails without it.

## A faster simulator

libsodium took 46% of the time, because every learner verifies the same signatures. Memoizing verifications and key
agreements at link time cut seeds 1 to 200 from 104 to 55 s of CPU time, with an equal traffic hash for seed 7. The rest of
the profile is flat: no function exceeds 3%.

## Causes

| | Cause | Fix |
|---|---|---|
| 1 | A query's retransmission delay was twice the last latency, up to twice the timeout. After one slow read, each lost datagram cost a move, and the timeouts raised both timers further | The first delay is at most a quarter of `ingress_timeout`. The ingress forwards a repetition only after two round trips between replicas |
| 2 | Lying leaders made three correct ingresses late, and the timeout of 2 s was then spent at both liars | `IngressStatus` carries the term. An ingress that reports a new one withdraws from the quorum that raised the timeout |
| 3 | With exactly w replicas, moves through the slowest were overtaken and skipped. It never replied, so a timeout of 83 ms never grew | A verified acknowledgment of a superseded move counts as a reply of the ingresses that timed out before |
| 4 | An attestation of 256 entries walked back through about 50 checkpoint intervals, one replay each, and began again at every ingress. Scattered reads queued behind one replay | A walk's replay starts as far before its target as the walk has come. Equal queries share a walk. Short intervals allow up to 8 replays at once |
| 5 | Queries and bundles used the half-open link to a rebooted replica for 3 s, although it had dialled again | Requests use the new link until the old one delivers a status |
| 6 | A lossy network raised the timeout rightly, and the next two ingresses were the liars | The client stays where its timeout grows. A move gets half of a raised timeout |
| 7 | After `accept-loss`, a node that joined late offered its old checkpoint. A subscriber replayed from there into the lost batches, and failed with `kOutOfRetention` | The node refuses to seek to such a checkpoint |
| 8 | `accept-loss` counted the history of a node that its own checkpoint kept out of the generation. The others never became healthy | Only nodes that can enter count toward the surviving history |
| 9 | A subscriber's checkpoint came from a node with a gap that a majority had removed. It retried without end | Any refusal of that node lets the majority's answer stand |
| 10 | While bundles were relayed, the leader pinged the memory nodes every 2 ms, which kept lossy links in retransmission | It pings that often only under a load that a rate limit could reduce |

The two liars of cause 2 serve moves and nothing else. With them, an order waits over 5 s without the withdrawal and
3.0 s with it, of which their terms take 2 s.

## Options for the raised timeout

All but the chosen ones were only argued.

| Option | Why not |
|---|---|
| Grow by a factor of 2 | A distant client then needs nine timeouts; see [client-timers.md](client-timers.md) |
| Grow to a multiple of the late moves' latency | A stalled leader yields latencies of 0.9 s, like a slow network |
| Probe other replicas while a raised timeout runs | A read bypasses the leader and the ingress's queue, and 15,000 waiting clients would add load in an overload |
| Alternate one long stay with w short ones | On a network that is really slow, the short stays waste 1.5 s each round |
| Raise it only for ingresses that have replied | Liars reply. Halving the time for the move has the same effect on silent ones, without state per replica |

Against liars that ignore moves too, the withdrawal costs time: staying at a correct ingress with the raised timeout took
2.0 s, and visiting both liars takes 3.0 s. The bound against the worse liars decided.

## Lossy networks

The remaining failures of P5 all have 1% loss per frame, a stall of 200 ms per loss, and over 40 clients. A commit then takes
0.3 to 1.3 s, and a client needs two in one stay. Forcing such a network and 24 to 60 clients on every seed, and stopping spare
nodes in 70% of them, made variants comparable. One run of 2,500 seeds each, so small differences are noise:

| Variant | Over 3 s | Over 4 s | Failed |
|---|---|---|---|
| As chosen | 37 | 12 | 2 |
| Without staying where the timeout grows | 52 | 22 | 2 |
| Without halving the time for a move | 41 | 11 | 4 |
| Without the withdrawal | 33 | 7 | 2 |
| A timeout that shrinks by at most half of the elapsed time | 40 | 11 | 1 |
| Entries resent after at most a quarter of the timeout | 26 | 10 | 4 |
| With cause 10, which a later change added | 95 | 32 | 15 |

For cause 10, the first guess was the smaller window of the same change. Restoring it left 5 failures in 1,200 seeds, as did
the unchanged code; the fix left none.

## Faults of the harness

- After a second loss, the checker reported gaps at kept slots that no subscriber had been given in between, or that the
  second backup had brought back.
- Healing before a loss restarted a replica's twin. With two liars, that was a third faulty replica.

## Options for replays

| Option | Result |
|---|---|
| Only shorten the retransmission delay of queries | `OpeningSlowerThanTheTimeoutCausesNoElectionLoop` failed. It read 20 old slots per second while a replica replayed 6, and passed only if few reads were repeated |
| Also share walks, and limit repeated forwarding | The same test still failed |
| One forward sweep over all waiting reads | Not built. It pays only when round trips dominate, and must serve reads before the cache evicts their records |
| Attest forwards from the client's last confirmed slot | Not built. That slot can be hours old |
| Concurrent replays, each for its own ranges of slots | Chosen. That test now also times the reads under load. Their number is the default interval divided by the configured one, so the default keeps one replay and its memory |

## Seven failures at `e6b5a8d`

| Seeds | Cause | Fix |
|---|---|---|
| 74998 | The simulated operator link waited 2 s for each request to a paused node, whereas the real one fails once. `accept-loss` took 227 s, and the retention rule of 180 s rightly removed history | The simulated link fails once too |
| 102759 | After a loss, each lookup below the retained history cost a failing replay, and they queued | Such a lookup fails at once |
| 112256 | The status query that confirms a new generation restarted at each ingress, and the pending order kept the timeout from growing | It keeps the statements that former ingresses relay |
| 37872, 109257 | An outage or packet loss raised the timeout, with no later term. Each liar then got 2 to 2.5 s | The delay survey, which replaces the withdrawal of cause 2 |
| 76230, 229316 | On a lossy network, each move superseded the last | Only reduced by the survey |

In a *delay survey*, a waiting client asks its linked replicas how long their bundles take. The variants ran once each on seeds 1 to
600, with 1% loss and 24 to 54 clients forced on every seed. Differences of this size are mostly noise.

| Variant | Over 2 s | Over 3 s | Over 4 s | Failed | Verdict |
|---|---|---|---|---|---|
| No survey | 37 | 8 | 2 | 1 | |
| Stay while w replicas are slow, and move to one that claims to be fast | 25 | 4 | 0 | 0 | Six scenarios failed. With f = 0, a client stayed at a partitioned ingress for ever |
| Slow replies raise the timeout, and a claim shortens only a raised one | 32 | 6 | 2 | 0 | Idle ingresses attracted busy clients: 5,528 orders on a slow network, against about 8,000 |
| Also without the withdrawal | 34 | 7 | 4 | 2 | Liars claim to be fast, and were visited twice |
| One fast reply moves the client to the next replica of its cycle | 33 | 3 | 2 | 1 | On a lossy network, some replica is always fast for a moment |
| w fast replies do | 31 | 3 | 1 | 1 | Chosen |

On seeds 601 to 1,200, the first and the last variant gave 39, 7, 2, 1 and 33, 4, 1, 0.

## What remains

- On the lossy networks above, seeds still miss P5: one of 1,200 with such a network forced, by 1.3 s. It is not analysed.
- A survey covers only the time of bundles. Where reads are much slower than commits, it causes up to 2f needless moves.
- A node whose gap a majority has removed stays unhealthy until its own retention passes the gap, if a second node offers the
  same old checkpoint.
- The leader timeout can reach 1.6 s in an outage, so two liars that lead next and decide nothing cost 3.2 s.
- A lying leader lasts 1 to 2 s on a network that loses 1% of the frames, and clusters of seven have three of them.
- The simulator keeps a dead link open for up to 3 s. If it leads to one of exactly three memory nodes, all else adds to that.
