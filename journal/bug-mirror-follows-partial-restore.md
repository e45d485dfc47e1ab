# A mirror deleted the only copy of the history after `restore --from`

Found by an independent tester (a model).

**Symptom.** Within 3 s of the start of the restored nodes, a running mirror removed slots 1 to about 6,250 of 8,000. No retention rule was set.

**Cause.** The mirror took the majority's first stored slot for the work of retention, and counted waiting nodes.

**Fix.** `RemoteMemory::get_expired_seek_key` counts only active nodes whose rule explains their start. It is the only value on which a mirror without
limits deletes. `HistoryIndex::expire_oldest` now checks the hold itself, for every cause of an expiry on a node or a mirror; two of the backfill's
paths had not checked it.

**Cost.** None.

**Tests.** `history/mirror_deletes_history_after_partial_restore`, `HistoryIndexTest.NoExpiryRemovesAStoredBatchThatIsHeld`.
