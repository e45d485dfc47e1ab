# The gateway's index at the size of a trading day

## A join without its index

After each start, the first transaction deletes the chunks of an incomplete update. Its join compared `chunks.stream`, which has no declared type, with an
INTEGER key. SQLite then cannot use the index, and scanned all chunks once per stream: 39 s without any replay after 140 s of trading by 2,000 members.
The upgrade from 0.2.0 had the same comparison. A unary plus removes the key's affinity, and both now search the index.

The other statements use the primary keys, the index on (`stream`, `end_number`), the first 64 row identifiers, or the file's header.
Instead of matching the text of `EXPLAIN QUERY PLAN`, `StreamStorageTest.WorkDoesNotGrowWithTheStoredChunks` counts SQLite's instructions for an upgrade, a start, an update, a
read and a deletion, with 10 and with 400 chunks per stream. That also covers statements that are added later.

## Emptying the index needed as much space as it held

When retention outran the index, it ran `DELETE FROM chunks`. Debian's SQLite zeroes freed pages, so the whole index went through the write-ahead log, and a
half-used disk stayed full for good. The file is now unlinked and created again, which takes no space and no time in proportion to its size.
`secure_delete = FAST` and a `journal_size_limit` bound the other deletions. The zeroing protected nothing: the same file holds the newer messages in
plaintext, and a damaged one was already unlinked.

SQLite reports `SQLITE_FULL` only for `ENOSPC` from a write. A quota, a file size limit, or no space at a sync or for the `-shm` file, was an I/O error, which restarted the
index and disconnected the members with messages. All of them now pause the writes like a full disk.
The first version asked only `sqlite3_system_errno`, which a failed `COMMIT` does not set. `StreamStorageTest.QuotaAndFileSizeLimitCountAsAFullDisk`
failed until the file's own errno was read too.
