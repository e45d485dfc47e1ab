# `verify --offline` failed intact directories of 0.2.0

Found by an independent tester (a model) of the storage fixes. Under a size rule at its limit, it reported
missing slots.

**Cause.** An older snapshot does not say that the size limit removed its history, so the node seemed able to
retain more.

**Fix.** The origin of such a snapshot counts as set by its stored rule, unless it comes from a backup.

**Cost.** None.

**Tests.** `RetentionTest.Version2SnapshotAtItsSizeLimitLacksNoHistory`.
