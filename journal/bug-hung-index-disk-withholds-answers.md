# A hung index disk withheld answers

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

While writes to the index's disk blocked, a member requested one stored answer and committed 10 orders. It got no answer in 40 s.

## Cause

The replay waited behind the write on the file thread, and the index still counted as ready.

## Fix

A read of the file fails its reader after 10 s. A replay of `answers` then continues from the replicas. `/health` still shows a hung disk only
once the index pauses.

## Cost

Such a replay waits those 10 s.

## Tests

`gateway/hung_index_disk_withholds_answers`, which fails at `1f4fde6`. It blocks the writes with a preloaded library; the original script froze a file system.
