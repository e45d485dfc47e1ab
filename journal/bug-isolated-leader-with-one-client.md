# With f = 0, an isolated leader with one client starves the others (open)

**Found by** an independent tester (a model) of [the fix of C8](bug-c8-isolated-leader.md).

**Symptom.** One of 3 replicas is down, and the other two reach only the memory nodes and one client each. The follower's client gets no
acknowledgment in 25 s.

**Cause.** The follower is no majority and the log is not idle, so `LeaderMonitor::can_vote_on_delay` forbids its vote.

The simulator found a related loop with f = 0, lasting cuts and packet loss. A replica deposes an unreachable leader in favour of a successor
that opens no epoch, and the deposed leader then requests its own next term, which skips that replica's.

**Fix to try.** Vote after a longer wait in any case, so that the sides alternate, and request the voter's own term. Neither was tried.

**Test.** The regression test `replicas/isolated_leader_with_one_client`, which is expected to fail. The loop has no test.
