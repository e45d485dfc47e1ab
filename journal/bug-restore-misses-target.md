# `accept-loss` kept another history than `restore` had printed

Found by an independent tester (a model).

**Symptom.** `restore --to-slot 1000` printed "through slot 1000". `accept-loss` then kept 0 slots, or also the orders that were to be
given up. It took a point before the backup's generation, a slot that `--keep-unproven` had kept, or a promotion to fewer replicas.

**Cause.** `restore` stores the batches after its last checkpoint as a log of that checkpoint's epoch. The reader erased every log from before
the store's generation, and the log's echoes were those of the active membership instead of the one that judges it. `accept-loss` honoured
the requested end only if its replay happened to reach it, and otherwise read the mirrors to their end.

**Fix.** The reader keeps the logs of a restored store, and the echoes match its generation's membership. `RequestedEnd` makes
`accept-loss` keep the point or fail before the seal. See [the design](restore-end.md).

**Cost.** A node that still holds a longer history now stops `accept-loss`, where it used to undo the restore.

**Tests.** `history/restore_to_earlier_generation_misses_target`, `history/restore_to_unproven_slot_misses_target`,
`archive/restore_after_shrink_keeps_later_orders` and `history/restore_end_is_kept_or_refused`.
