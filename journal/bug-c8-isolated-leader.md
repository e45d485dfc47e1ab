# C8: with f = 0, an isolated replica took the leadership and kept it

**Found by** an independent tester (a model) of the replicas.

**Symptom.** A follower that reached only the memory nodes became the leader, and nothing was acknowledged in 30 s.

**Cause.** One request starts a term, and heartbeats kept it alive. No replica was allowed to vote against a leader that it could not
reach, so that the sides of a partition would not depose each other for ever.

**Fix.** A replica whose bundles are late votes against an unreachable leader if it reaches a majority of the replicas, or if the log
has had no entry for 1.5 s.

Forbidding an isolated replica to nominate itself would not do: the last running replica must, and a leader can lose its links later.

**Cost.** In a lasting partition between replicas with f = 0, the leadership can change sides after each idle period of 1.5 s.

**Tests.** `LinkCutScenario.WithoutLiars*` and the regression test `replicas/isolated_replica_keeps_leadership`.
