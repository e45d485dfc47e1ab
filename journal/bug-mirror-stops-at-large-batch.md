# A mirror stopped silently at a large batch

Found by an independent tester (a model).

**Symptom.** It stayed `lagging` for good, and its log named no cause.

**Cause.** Its data directory had been created with a small `segment_bytes`, and the store's refusal of an oversized record was treated like a busy
disk.

**Fix.** The mirror exits with an error that names `segment_bytes` and the remedy, so its consumers move. Splitting the batch would need a new record,
which a store may write only after `finalize-upgrade`.

**Cost.** The mirror must copy its history again.

**Tests.** `standby/mirror_stops_at_large_batch`.
