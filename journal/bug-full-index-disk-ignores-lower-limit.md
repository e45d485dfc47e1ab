# A lower limit did not revive an index on a full disk

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

The index filled a disk of 1.2 GB. After a restart with `--max-index-gigabytes 1`, it failed every second, and logins with messages were rejected.

## Cause

Opening the file deleted the chunks of the incomplete update, and a full disk failed that. The limit was also enforced in one transaction,
whose write-ahead log needed free space in proportion to the excess.

## Fix

Opening writes nothing: readers ignore those chunks, and the first update deletes them. The oldest chunks go in transactions of 64. An index of
over 480 MiB keeps a file of 48 MiB in reserve, and deletes it when the disk is full and the limit is exceeded.

## Cost

48 MiB of disk. An index that filled its disk before this fix has no reserve.

## Tests

`gateway/full_index_disk_ignores_lower_limit`, which fails at `1f4fde6`.
