# E18: a gap that a majority had removed kept a node unhealthy

Found by the simulator. The node stayed unhealthy while a second node offered the same old checkpoint.

**Cause.** That answer ended the search for a checkpoint before three peers had said that the gap was removed.
It is the cause of [C6](bug-c6-stale-checkpoint.md).

**Fix.** The mirror skips such a peer, and decides from its peers' statuses whether a gap was removed.

**Cost.** None beyond that of C6.

**Tests.** `RetentionTest.PeersWithAnOldCheckpointBlockNoRebuild` and
`RetentionTest.GapThatTheOnlyReachableHolderHasExpiredIsGivenUp`.
