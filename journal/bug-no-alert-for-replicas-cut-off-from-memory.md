# Replicas without a memory majority counted as spares

**Found by** an independent tester (a model).

**How it showed.** Two replicas could reach only two memory nodes. The other three exported two tolerable failures, no alert fired, and one more crash stopped trading.

**Cause.** Such a replica still echoes to the nodes that it reaches, and they listed it as active. The gauges take the union of those lists.
After the crash, the two nodes also kept `committing` at 1 on an idle cluster, which silences `FencelineNotCommitting`.

**Fix.** A replica that reaches no memory majority reports a stall, as one with an undecided bundle already did. The report reaches exactly the nodes that would list it.

My first rule was that a replica which has decided nothing for 2 s reports a stall. The new simulation failed with it: two memory nodes suffice to follow the log while three other replicas decide it.

The proposed fix was to count a replica only if a majority lists it. That leaves the memory nodes' own gauge wrong, and it undercounts when two replicas reach different majorities.

**Cost.** One small message to each memory node at the start and at the end of such a fault, also on an idle cluster.

**Tests.** `engine/no_alert_for_replicas_cut_off_from_memory`, `HealthScenario.ReplicasWithoutAMemoryMajorityCountAsFailed`.
