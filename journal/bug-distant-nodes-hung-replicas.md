# Orders wait 6 s behind two hung replicas if all hosts are 140 ms apart

Found by an independent tester (a model) of the core.

## How it showed

With two memory nodes down, the leader and a follower hung. Orders waited 5.9 to 6.9 s, and 6.4 s on `a057335`.

## Cause

The simulator shows these steps, with round trips of 140 ms:

- The term changes after 2.3 s. Followers discard three probes as slow, until their timeout has grown to twice the round trip.
- The opening takes 0.9 s, and a hung successor adds 1.3 s.
- A client needs ten round trips for its move, the attestations and the order, and often abandons a move just before it commits.
- A client waits only 125 ms for the replies to its survey, so it gets none, and cannot tell a hung ingress from a stalled log.

## Fix

**Open.** One attempt had two parts. Followers no longer counted their shortest memory round trip against a probe, and clients
started a survey 1.5 times their shortest round trip before the check. These are the longest waits, with two memory nodes down:

| Code | Simulator, 30 seeds | The same with a hung successor, 10 seeds | The regression test |
|---|---|---|---|
| Before | 4.5 to 5.8 s | 6.7 to 7.3 s | 6.7 s |
| The followers' part | 4.3 to 5.2 s | 5.6 to 6.1 s | |
| Both parts | 3.9 to 4.7 s | 5.4 to 6.0 s | 5.1, 5.1, 5.5, 6.1 and 6.3 s |

The last two runs had tracing enabled, and all shared a busy machine. The followers' part alone also made one of 40 seeds with all memory
nodes wait 7.4 s. The attempt was reverted, since every run on real processes still missed P5. There, a client left a working ingress
560 ms after an acknowledgment, because its timeout runs from the acceptance of its oldest order. That rule keeps a liar from answering in part.

## Tests

`network/distant_nodes_hung_replicas` is expected to fail.
