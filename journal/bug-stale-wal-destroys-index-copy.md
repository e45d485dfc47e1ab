# A crashed gateway discarded the index copy that the operator moved in

Found by an independent tester, which is a model. The gateway continued at its old position, met the gap, and deleted the copy.

**Cause.** SQLite applied the crashed process's `-wal` file to the copy that had replaced its database.

**Fix.** A copy's header is not in WAL mode, so no write-ahead log can belong to it. The index removes `-wal` and `-shm` beside such a file before it opens it. It costs one read of two bytes.

**Test.** `gateway/stale_wal_destroys_index_copy`.
