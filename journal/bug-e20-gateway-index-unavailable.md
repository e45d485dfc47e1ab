# E20: a full disk or retention stops the gateway's index (partly fixed)

An independent tester (a model) of the gateway saw the full disk. A review of the documents found the rest.

## How it showed

1. With the index's disk full, a `combined` member was disconnected at the next update, which cancels its orders.
2. A gateway that was stopped while retention removed unindexed slots rejects every login with messages.
3. By the code, such a login is also rejected if the index needs over 5 s to catch up.

## Cause

1. Any failed write failed all readers, and restarted the index from its file.
2. Messages are numbered by counting from `messages.first_slot`, and only the indexes hold the counts.

## Fix

1. `IndexFile` rolls back a transaction that ends with `SQLITE_FULL` and keeps the update, which readers already use. The index retries
   every second, so a full disk acts like a slow one. `/health` fails meanwhile. Memory stays bounded by two updates: after another
   32 MiB the index pauses and fails its readers, so that nobody trades without fills. Other write errors
   still restart the index.
2. Open. The recipient of a message is encrypted, so the replicas cannot count messages in their checkpoints. If no gateway read the
   removed slots, the counts exist nowhere. Numbering again from the first retained slot would accept the login, but it omits the answers
   of the removed orders, so the documented steps would repeat them, as in [B2](bug-b2-future-first-slot.md). The options left are a
   transfer between gateways, which an operator can do by hand, or a retention rule that waits for every gateway.
3. Open. Login Accepted states the count of messages up to the end of the log, which is unknown until the index has read that far. A login
   at an earlier number could be accepted, but its member would [trade without fills](bug-stalled-index-withholds-answers.md).

## Cost

While its disk is full, the index holds up to two updates in memory. The effect on latency was not measured.

## Tests

1. `gateway/full_index_disk_disconnects_members`, which fails at `b1a8ac1`; `StreamStorageTest.UpdateStaysReadableOnAFullDiskAndCompletesLater`
   and `StreamStorageTest.RestartOnAFullDiskServesNoReplacedChunk`. `gateway/full_index_disk_pauses_index` reaches the memory limit.
2. `gateway/retention_outruns_index`, expected to fail.

`gateway/lagging_index_rejects_logins` shows the rejection while the index lags, and is expected to fail.
