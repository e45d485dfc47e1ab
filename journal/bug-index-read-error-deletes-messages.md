# One read error deleted the gateway's index

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

One `pread` of the index failed with EIO during a replay. The gateway deleted the intact file. Retention had removed slot 1, so the
old messages were lost and logins with messages were rejected for good.

## Cause

SQLite reports EIO from a read as `SQLITE_CORRUPT`.

## Fix

`Database` asks SQLite for the last `errno` of the file and of its write-ahead log. With one, the error is no damage. It fails only the
replay that met it; during an update or the start, the index restarts from its file.

Deleting the file once errors have lasted for some time was rejected: a longer fault of the disk would still destroy the only copy.

## Cost

An index with a permanently unreadable sector is no longer rebuilt by itself. The log tells the operator to replace it.

## Tests

`gateway/index_read_error_deletes_messages`, which fails at `1f4fde6`.
