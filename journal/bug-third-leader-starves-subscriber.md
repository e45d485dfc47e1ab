# A third leader that skips memory nodes starves a subscriber (open)

**Found by** an independent tester (a model) of [the fix of C7](bug-c7-subscriber-stalls-on-backup-path.md).

**Symptom.** Three replicas lose their links to two nodes, and two of them are repaired. The third leads for good, and a subscriber that is cut
from another node gets nothing.

**Cause.** `ReplicationMonitor` blames a node after f leaders have skipped it, until the next fast epoch. Over time, more than f leaders can be faulty.

**Fix to try.** Let that record expire with a backoff, or let replicas publish their decisions in backup epochs too. Neither was tried.

**Test.** The regression test `replicas/third_leader_starves_subscriber`, which is expected to fail.
