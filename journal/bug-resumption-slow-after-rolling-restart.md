# Resumptions were slow again after a rolling restart

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

500 resumptions took 5.3 and 7.1 s instead of 0.2 s. This is a remainder of C9.

## Cause

From the code: the retained last entries of the sessions exist only in memory.

## Failed attempt

After a restore, a replica asked its peers once for the records that the checkpoint names, and accepted those that w peers sent alike, at
up to 1.9 MB/s each. In one run the first replica to restart then needed no replay, but the other four needed seven each, and the resumptions
took 4.1 s. Probably the next peers stopped before a transfer had ended. It also cannot help after a restart of all replicas, so it was dropped.

## Fix

Checkpoints hold [each client's last entry of orders](last-outcomes.md) up to 256 bytes. For a larger one they hold [its batch's number](batch-index.md).

## Tests

`core/resumption_waits_for_replays` now includes the restart. `core/resumption_slow_after_rolling_restart` uses orders of 300 bytes.
