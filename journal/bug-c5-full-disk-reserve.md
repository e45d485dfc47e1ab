# C5: a full node neither expired history nor took a rule

Found by an independent tester (a model) of storage. Two full nodes stayed `disk_full` under an age rule, and
refused `set-retention`.

**Cause.** The checkpoints of the trading majority used up the reserve. No control record fitted any more, and
the log's time stopped at the last installed checkpoint.

**Fix.** Checkpoints leave an eighth of a segment for control records. On a full disk the log's time advances
with the monotonic clock. A full node also removes what the same rule has removed on three peers.

**Cost.** A full node stops installing checkpoints a quarter sooner.

**Tests.** `storage/full_disk_never_expires`, `storage/full_disk_refuses_retention` and
`RetentionTest.CheckpointsLeaveAFullNodeRoomForARule`.
