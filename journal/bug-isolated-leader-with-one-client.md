# With f = 0, an isolated leader with one client starved the others

Found by an independent tester (a model) of [the fix of C8](bug-c8-isolated-leader.md), and by the simulator.

## How it showed

One of 3 replicas was down, and the other two reached only the memory nodes and one client each. The follower's client
got no acknowledgment in 25 s.

## Cause

The follower was no majority and the log was not idle, so `LeaderMonitor::can_vote_on_delay` forbade its vote.

## Fix

A replica also votes if its oldest bundle has waited for 1.5 s, and a client that has waited as long still submits to
it. It requests [its own term](bug-successors-that-cannot-lead.md).

## Options and remainders

With f > 0 and n >= 2f + 2, two groups of w replicas alternate even if all clients could move. The simulator counted 98
terms in 30 s, and no wait of 3 s.

Real processes confirm it. With 4 replicas, f = 1 and the links between two pairs cut for 30 s, two runs counted 30 and 79 terms, and the
longest gap between acknowledgments was 1.2 s. When each client reached only one pair, it was 65 terms and 2.7 s. Without a cut the term
stayed. Every order was acknowledged and no promise is broken, so this has no test or known issue.

## Cost

While both sides have clients that cannot move, the leadership alternates between them.

## Tests

`LinkCutScenario.TwoWitnessQuorums*` and the regression test `replicas/isolated_leader_with_one_client`.
