# E19: retention freed nothing on full disks

Found by a review of the journal and documents. With three full disks under an age rule, no history ever
expired.

**Cause.** Nothing committed, so no checkpoint advanced the log's time.

**Fix.** On a full disk that time advances with the monotonic clock. Expiry still needs the wall clock too, so
a clock step removes nothing. A restart of the node begins the count again.

On a disk of two segments, the newest interval could occupy the older one, and that interval always stayed. A node that
refuses writes now applies the rule to it too.

**Still open.** A full copy-on-write file system refuses the manifest write that must precede any removal. Removing first
would make a crash look like damage, so a fix needs a reserve file that the store can delete. It was not attempted.
`CopyOnWriteTest.FullDiskRemovesAnExpiredSegment` shows the case on a simulated disk, as an expected failure.

**Cost.** A reader that lags behind the newest checkpoint cannot use such a node.

**Tests.** `RetentionTest.AgeRuleFreesFullDisksAlthoughNoCheckpointFollows` and
`RetentionTest.DiskOfTwoSegmentsGivesUpTheNewestIntervalWhenItIsFull`.
