# `status` said NOT COMMITTING while orders were acknowledged

**Found by** an independent tester (a model), in 3 of 31 partial partitions. Those partitions were not recorded. The one below was derived from the code, and reproduces on 0.4.0.

**How it showed.** Replicas 1 to 4 reach only replica 0. A client traded through replica 0 for 30 s, while all ten nodes said that they were not committing.

**Cause.** One report meant two things: that a replica's own clients get no acknowledgments, and that it does not count towards the cluster's quorum. The four replicas cannot serve clients, but supply their MACs to replica 0.

**Fix.** The report to the memory nodes now has only the second meaning. A replica withholds it while it reaches a memory majority and a peer, and the log shows a client that trades.
`status` and the alert use that verdict, the gauge `cluster_committing`. The replica's own `committing` and `/health` still fail, and `status` names its missing links.

**What stays, on an idle cluster.** Take two executions with those links and no client. In one, replica 0 is correct, and would acknowledge an order. In the other it lies: it behaves in the same way until a client connects,
and then ignores it. Every other process receives the same messages in both. Believing replica 0 would let one liar hide an outage, so the cluster counts as not committing until a client has traded for 2 s.
`docs/guides/monitoring.md` states this.

**Cost.** In such a partition, a lying ingress and a client that it alone serves keep the cluster "committing". Their orders do commit, and `FencelineNoFailureTolerance` fires.

**Tests.** `monitoring/trading_through_one_ingress_reports_outage`, `HealthScenario.TradingThroughTheOnlyConnectedIngressIsNoOutage`.

**Review.** Checked by a model that did not write it: it holds while no client sends a request; a probe would separate the two executions, but needs a client's key.
