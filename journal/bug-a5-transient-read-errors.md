# A5: transient read errors dropped history

Found by an independent tester (a model) of storage. After 3 s of `EIO` on all five disks, `tail` printed none
of 5,000 acknowledged orders, although no byte had changed.

**Cause.** One failed read removed the extent or checkpoint from the index, and the next snapshot made that
durable.

**Fix.** The index keeps the location and marks the interval suspect, in the snapshot too. The mirror reads
the interval again and copies only an extent that fails again. After a failed read the store probes the newest
page of its log; while that fails too, the node reports `disk_failed` and neither scrubs nor copies. A scan
continues behind a damaged record, so copies with different damage repair each other.

The same mistake was in the mirror, which gave up the oldest interval when three peers failed to read its
checkpoint. A damaged header or an unreadable page still hides the records up to the next page at which one
starts, at most one group commit or copy file.

**Cost.** The snapshot has format 3. Readers still try a bad sector until it is repaired.

**Tests.** `storage/transient_eio_drops_history`, `SuspectHistoryTest` and the 16 seeds of
`ReadErrorScenario`.
