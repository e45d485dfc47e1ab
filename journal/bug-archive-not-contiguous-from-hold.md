# An archive's hold advanced over history that the archive lacked

Found by an independent tester (a model).

**Symptom.** A second mirror left a gap in a shared location. The first continued after that gap, and retention removed 7,000 unarchived orders. Two
suspected cases had the same cause: an archive that was rolled back below its hold, and a second mirror with older history than the location's start.

**Cause.** The archiver continued at the archive's last checkpoint, whoever had written it.

**Fix.** It continues at its own hold's watermark, or for a new hold at its oldest checkpoint, and skips what is stored. Before it starts after
missing batches, it refuses unless the hold is released or the nodes lack them too.

**Cost.** A mirror that joins an existing location reads its whole history once, and lists the archive for it, before it writes the newest batches.

**Tests.** `history/shared_archive_gap_lifts_hold`, and in `ArchiveScenario`: `ArchiveThatWasRolledBackBelowItsHoldIsRefused`,
`NewHoldCoversTheHistoryBeforeTheArchivesStart` and `MirrorLeavesNoGapThatTheNodesCanFill`.
