# An index could not open on a disk without a free block

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway stopped with an index of 1.07 GB, and another writer filled the disk. After a start with a limit of 1 GB, the index kept failing
with "disk I/O error", and logins with messages were rejected. With 64 KiB free, it recovered.

## Cause

SQLite removes its `-shm` file at a clean stop, and reports the failure to allocate it as an I/O error. Only a transaction that failed with
`SQLITE_FULL` released the file `reserve`.

## Fix

If the disk has under 64 KiB free when the index opens, `reserve` shrinks by that much. Deleting it would let a start with the old limit use
up the space that a later deletion needs.

## Cost

Each such opening takes 64 KiB of the 48 MiB, until a completed update can allocate them again.

## Tests

`gateway/full_index_disk_keeps_reserve`, which fails at `cefbf9d`.
