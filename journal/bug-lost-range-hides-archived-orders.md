# A lost range hid archived orders and missing objects

Found by an independent tester (a model).

**Symptom.** After retention and `accept-loss`, `verify` passed an archive with a missing object, and `export` printed 3,065 of 10,210 orders with exit code 0.
`export` from the nodes also skipped a range that a complete archive held.

**Cause.** A generation's lost ranges say what the memory nodes lack, and include expired history. The readers took them for what no source holds.

**Fix.** See [the design](archive-gaps.md). `export` now asks every archive for each batch that the nodes lack, and compares the digest where they join.
As first written, it still crossed the gap of one archive [without asking the next](bug-export-skips-range-of-second-archive.md).

**Cost.** `export` fails at a lost range while a configured archive is unreadable. It also hashes each batch that it reads from the nodes.

**Tests.** `history/archive_check_skips_missing_object`, `history/export_skips_archived_range`, `upgrade/archive_of_release_0_4_0`, and in `ArchiveTest`:
`WalkCrossesOnlyAGapThatItsGenerationHasAccepted`, `LostRangeExcusesNoObjectThatWasArchived` and `AcceptedGapOutlastsAGenerationThatListsExpiredBatchesAsLost`.
