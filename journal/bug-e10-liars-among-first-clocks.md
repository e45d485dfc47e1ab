# E10: two liars among the first three clocks held the time back

**Found by** [a review](second-review.md), and reproduced in the simulator.

**Symptom.** Two replicas state clocks that are a day behind, and the other two correct replicas reach the leader 1 s late.
The first orders were dated a day before their submission.

**Cause.** Three statements cannot show whether two are behind or one is ahead, and the leader appended bundles as soon as it had three.

**Fix.** The leader knows its own clock. It treats a new log like [the end of an outage](bug-b14-stale-timestamps-after-outage.md), and
waits up to 3 s for further statements.

**What remains.** If no third correct replica appears in that time, four replicas are faulty. The leader then trades on,
because it cannot tell that case from its own clock being wrong.

**Cost.** The first orders of a new log can wait for those 3 s. The wait was not measured.

**Test.** `LogTimeRecoveryScenario.TwoFalseClocksAmongTheFirstThreeDateNoOrder`.
