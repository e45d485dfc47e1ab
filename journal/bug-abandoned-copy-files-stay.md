# Abandoned copy files stayed without a retention rule

Found by a review. Each interrupted or replaced copy left its files on the disk for good.

**Cause.** Only retention removed files, so that a node with a lost index destroys nothing.

**Fix.** A node that has rejoined and holds the whole history, without a lost range, removes the copy files that its saved index does not name.

**Cost.** None.

**Test.** `SuspectHistoryTest.ReplacedCopyFileIsRemovedWithoutARetentionRule`.
