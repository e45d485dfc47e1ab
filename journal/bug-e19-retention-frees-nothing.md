# E19: retention freed nothing on full disks

Found by a review of the journal and documents. With three full disks under an age rule, no history ever
expired.

**Cause.** Nothing committed, so no checkpoint advanced the log's time.

**Fix.** On a full disk that time advances with the monotonic clock. Expiry still needs the wall clock too, so
a clock step removes nothing. A restart of the node begins the count again.

**Not changed.** A disk of two segments is below the documented size of the limit plus five. A full
copy-on-write file system refuses the manifest write that must precede any removal, which the store states as
an assumption; that case was not reproduced.

**Cost.** None.

**Tests.** `RetentionTest.AgeRuleFreesFullDisksAlthoughNoCheckpointFollows`.
