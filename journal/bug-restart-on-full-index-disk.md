# A planned restart on a full index disk rejected logins with messages

Found by an independent tester, which is a model. The disk filled between SIGTERM and the next start, and the index failed with "disk I/O error" until there was space.

**Cause.** A clean close removes SQLite's `-shm` and `-wal` files, and only an index above 480 MiB has a reserve from which to allocate them.

**Fix.** The index keeps both files (`SQLITE_FCNTL_PERSIST_WAL`), at 32 KiB for each index, and every error that a full disk causes names it. A new index still needs space.

**Test.** `gateway/restart_on_full_index_disk_rejects_logins`.
