# Session moves and the choice of ingress

## Problem

A client of 0.1.0 held a link to every replica and judged the leader. One timeout cost about 20 frames and five
signature checks, and its pacer took distance for congestion: 100 ms of round trip gave a p99 of 466 ms. Four faults in
its sessions reproduced against 0.1.0:

| Steps | 0.1.0 | Now |
|---|---|---|
| A replica alters one entry | subscribers see open, close, open | no event |
| Three gateway orders, then a key replacement | Login Accepted says 1 | 4 |
| 2,000 void entries after the last order | 2,002 round trips to resume | 2.5 s at 100 ms of round trip |
| A forged gap of 1,000,000 after one order, then retention | resumes at 1,000,001 | the gap is skipped |

## Design

The client uses one replica and has no vote. Every failure leads to the same operation, a move, which fences the old
ingress. The options below were argued unless they have figures.

| Question | Rejected | Chosen |
|---|---|---|
| What restarts the timeout | Any progress: a liar then gets a timeout for each step of a move (1,351 ms against 601 ms, simulated) | Only the arrival at an ingress |
| When it grows | Never: a client with 600 ms of round trip makes no progress. After any three timeouts: recovery from a 20 s outage takes over 3 s | When w ingresses have replied and still timed out. The worst recovery from that outage takes 1.5 s |
| Where to go after a failure | The replica whose avoidance ends first: an earlier partition leaves the correct replicas with the longest avoidance, and the client alternates between two liars | A cycle. Avoidance restricts only moves by choice |
| When to redial | At each timeout: in an outage, 2,000 clients would make 4,000 handshakes a second | When a status request goes unanswered |
| Finding a slow liar | Rotating every standby all the time: 1,000 handshakes a second without a fault | No probe below a median of 8 ms, since no ingress could then be 8 ms better |
| What to sample | Acknowledgments: a liar sends many prompt ones and a few large late ones | Orders, evenly by their time of acceptance |
| Void entries | Bisection from the move: each query makes the replicas walk half of a long session | Exponential search from the end, then bisection |

Simulated waits with one client, without computation costs:

| Case | Longest wait |
|---|---|
| The ingress crashes | 2.6 ms |
| It alters an entry | 3.1 ms |
| A submission is lost | 51 ms |
| Ingress and standby both withhold | 1,003 ms |
| A proxy freezes all five links | 2,501 ms |
| 100 ms of round trip, no fault | 101.4 ms |

## Wrong guesses

- **A measurement can last as long as the avoidance.** A lying leader made all correct replicas look slow, and for 10 s
  after its deposition the client stayed with a liar at 240 ms. Measurements now last 2 s unless they recur.
- **Every entry should wait for the ingress's interval.** A client with 1,024 pending orders at most is then held to
  10,000 orders/s by an interval of 100 ms. Full entries now leave at once.
- **A move to the same ingress is harmless.** In `crowd_failover.json` under a limit of 20,000 descriptors, most clients
  cannot open a second link. Each timeout then discarded their queued entries: 339,000 timeouts gave 54,000 completed
  moves. Such a client now stays, and dials one replica per interval.
- **Silent links are the replicas' fault.** A `Poller` read 64 sockets a round but sent on all, which the pacer had
  limited. Clients closed 28,000 links as silent in one run; reading all sockets, with the slower dialing, left 1,600.
- **The client would shrink.** `src/client` went from 3,351 to 3,655 lines at the rewrite. What it lost in
  escalations, barriers and pacing, it gained in verified answers, the search over void entries, key replacement, and
  the comparison of ingresses.

## Open

All runs on real processes shared 32 cores with builds and tests, at load averages of 35 to 150, so they show how the
system degrades and not its speed. Each figure is one run.

| `leader_crash.json` | p99 |
|---|---|
| 0.1.0, at load averages of 35, 59, 67 and 143 | 37, 173, 275 and 1,141 ms |
| A fixed bundle window, and one bundle at a time while relaying; 34 to 70 | 2.7 to 20 s |
| The same, with full bundles pipelined, a window of 2 MiB and a leader timeout of 2 s; about 50 | 84 ms; 138 ms without moves for slowness |
| Default settings, with a window that follows the round trip; 150 | 10.7 s |

`crowd_failover.json` had a p99 of 17 to 22 s or did not finish. Under load that fluctuates, 2,000 clients made 900 to
8,300 moves for slowness in 12 s, because a probe waits for neither the ingress's queue nor a write. Whether those moves
pay for themselves needs a quiet machine.
