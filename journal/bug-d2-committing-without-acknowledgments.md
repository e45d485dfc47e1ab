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

**Cost.** One message to each memory node once a stall has lasted 500 ms, and one at its end.

**Tests.** `admin/committing_without_replica_links`, `admin/liars_silence_critical_alerts`, `admin/memory_health_without_log_progress`, `StallDetectorTest.*`.
