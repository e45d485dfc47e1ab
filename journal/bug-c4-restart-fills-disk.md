# C4: a node that had been stopped overflowed its disk

Found by an independent tester (a model) of storage. Long after it was healthy again, each such node filled a
disk of the limit plus seven segments.

**Cause.** Mirrored history went to the end of the log, newest first, and segments are removed only from the
start. Its space stayed in use after it had expired.

**Fix.** Mirrored history goes into copy files, each of which is removed when nothing refers to it.

Three other designs were rejected on paper. Mirroring oldest first, or removing segments in any order, leaves
mirrored and live records in one segment. Applying the limit to the length of the log would remove all
mirrored history at once.

**Cost.** A new kind of file in format 3, one more thread, and two syncs for each 4 MiB that a node mirrors.
History that 0.2.0 mirrored stays in the log until it expires.

**Tests.** `storage/restart_fills_disk`, `CopyFilesTest` and
`RetentionTest.MirroredHistoryFreesItsSpaceWhenItExpires`.
