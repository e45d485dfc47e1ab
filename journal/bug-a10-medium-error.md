# A10: a bad sector was never repaired

Found by an independent tester (a model) of storage. A sector that failed with `ENODATA` survived three scrubs
of a `healthy` node, without a log line.

**Cause.** Only `EIO` counted as damage.

**Fix.** Every failed read makes its data suspect. That is safe now that suspect data is kept
([A5](bug-a5-transient-read-errors.md)), so no list of error numbers is needed.

**Cost.** A node at its descriptor limit is unhealthy until it has read the data again.

**Tests.** `storage/medium_error_never_repaired` and
`SuspectHistoryTest.BadSectorIsFoundAndRepairedWithoutCountingItsIntervalTwice`.
