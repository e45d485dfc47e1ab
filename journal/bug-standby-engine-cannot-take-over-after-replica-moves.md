# A standby engine hung in its takeover after the replicas had moved

**Found by** an independent tester (a model).

**How it showed.** All five replicas moved during the life of a standby copy. After the publisher's crash it logged "taking over", and nothing more.

**Cause.** Only clients hear of a replica's move, and a standby has none. The process read the changed `cluster.toml`, but took only the standby site from it.

**Fix.** `LatestConfig::record_file` also takes each later node entry, which helps any process that creates a client late. A copy logs the cause when its session has not opened for 5 s.
A standby whose own `cluster.toml` is outdated still cannot find five moved replicas, and now says so.

**Cost.** None.

**Tests.** `engine/standby_engine_cannot_take_over_after_replica_moves`, `LatestConfigTest.TakesOnlyLaterEntriesFromAFile`.
