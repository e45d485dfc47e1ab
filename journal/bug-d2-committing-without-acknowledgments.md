# D2: everything said "committing" while nothing was acknowledged

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** `status`, `/health` and the alerts missed a halt when the replicas lost their links to each other, and when one replica was down and two sent false MACs.
A memory node that the leader could not reach answered 200.

**Cause.** Health counted heartbeats and their echoes, which need neither links between replicas nor valid MACs, and a memory node took echoes for progress of its log.

**Fix.** Each replica runs a `StallDetector` and reports its verdict to the memory nodes, which do not count a stalled replica. The alert rules and the other
views follow from that. A replica is stalled if:

- fewer than w replicas run, not counting those whose MACs one client has rejected in the last 15 s;
- its entries, or its status queries, have kept arriving for 2 s without a quorum of MACs; or
- its oldest bundle is undecided after 2 s.

A memory node also needs a log write within 2 s.

**What no node can know.** Only a client can check a MAC, so false ones show once a client asks, and not on an idle cluster. A client is believed about at most f
replicas. It cannot fake a stall while all replicas run, but it can while one is down and [no client trades](bug-replacement-reports-false-outage.md). No decision of the protocol or of a revocation depends on the verdict.

**Why the idle cases stay open.** Both `HealthScenario.IdleCluster*` tests are expected to fail.

- *Liars on an idle cluster.* In the simulator they told no lie in 5 s, because nobody asked them for a MAC. They act as correct replicas do, so any
  detector that reported them would also report a cluster with one replica down and no liar. A probe among the replicas would pass the test, but not fix
  the bug: a liar sees from the key that the probe is no client, and answers it correctly.
- *A false accusation.* With replica 2 down, replicas 0 and 1 see the same whether a client falsely rejects the MACs of 3 and 4, or those MACs are false:
  the same rejection, and MACs under keys that they lack. Ignoring it would let two liars halt all trading without an alarm, which is this bug. Revealing the key would let a lying ingress
  forge a third MAC. Only signatures, which clients would have to accept in place of MACs, separate the two cases. That second way to acknowledge an order was not built.

One attempt believed a rejection only within 2 s of some client's move or order. `HealthScenario.IdleClusterIgnoresAFalseAccusation` then passed, and so
did the other health scenarios. It was reverted, because it only fits that test: a malicious client can send moves too, as a correct one does
after false MACs. The rejections of a read-only client would also no longer count, so `fenceline read` could not reveal false MACs on an idle cluster.

**Cost.** One message to each memory node once a stall has lasted 500 ms, and one at its end.

**Tests.** `admin/committing_without_replica_links`, `admin/liars_silence_critical_alerts`, `admin/memory_health_without_log_progress`, `StallDetectorTest.*`.
