# One lost slot hid all earlier orders

Found by an independent tester (a model) of the operator's tools, as the remainder of
[full survivors](bug-full-survivors-hide-restored-history.md).

**Symptom.** A backup held 5,000 orders, and two survivors a checkpoint after slot 5,001, which no disk held. After `accept-loss`
nothing mirrored, verified or backed up the 5,000. Without the survivors, all were kept.

**Cause.** A generation named one origin, the checkpoint after the last lost batch, and gave up everything before it.

**Fix.** A generation lists its lost ranges. Each begins at the first batch that no disk can supply, and ends at the next readable
checkpoint. The index, the mirror, reads and the history commands skip exactly these ranges. `accept-loss` lists all checkpoints and
reads the intervals in ascending order, which replaced a backward search with bisection.

The last orders before the gap were in the backup's untrimmed log, and no later checkpoint could verify them. They count if the disks
prove them decided. This backup was taken on the backup path, where the echoes on one node prove nothing. A backup has always marked its
decided prefix with the echoes of all replicas, so a node now refuses the leader's echo in a backup epoch, which makes that mark a proof.
The node stores these batches in the same record as the checkpoint that removes the log, so an interruption loses none.

**Options not taken.** Mirroring whatever any peer offers would leave `healthy` without a definition. A computed checkpoint at the start
of each gap could not be installed on a node that has a later one.

**Format.** None changes. The bounds are entries of the generation's list of shared prefixes, under the unused generation number 1. An
older generation reads as one range from batch 0.

**Cost.** The batches between the last checkpoint and a gap have no certified digest, so the mirror relies on checksums, and `verify`
compares the nodes with each other. The batches between a lost one and the next checkpoint cannot be decoded, and untrimmed ones that
no disk proves decided may have been replaced; both belong to the lost range. An I/O error in any interval now stops `accept-loss`
until it is repaired or skipped. In a data directory of an earlier release, a lying leader can have completed the mark.

**Tests.** `restore/lost_slot_hides_earlier_history`, `restore/history_between_gaps_survives`, `GapInterruptionScenario`,
`RestoreMixScenario` and `RegionsTest.LeaderCannotEchoInABackupEpoch`.
