# The example engine resumed a snapshot with session events of an abandoned history

Found by an independent tester (a model) of the clients.

## How it showed

A restore lost a session event but no slot, and the engine had saved a snapshot after that event. After a lost close, the restarted copy
ordered its `CANCELLED` reports differently from another copy, and exited with "slot 3 is not the next report". After a lost opening of the
publisher, the only engine never took over, and members got 0 of 4 reports.

## Cause

A snapshot includes the events after its last slot. The subscriber validated only that slot, and silently lowered a saved
`delivered_batch_count` to the shared prefix.

## Fix

A saved position includes `SubscriberOptions::last_event_batch`, by default its batch count, and gets `kHistoryChanged` under the rule of a
running subscriber. The engine saves the batch of the last close that cancelled an order. After that error at its start, or with a snapshot
that has no batch count, it reverts the cancellations after its last slot, and their reports, and reads the events again. A new generation
also clears `is_session_open`.

## Failed attempt and remainder

The first version needed no new option: it refused every saved batch count beyond the shared prefix. From reading, an engine whose last slot
retention had removed would then have failed after a restore that lost only idle batches. It was replaced before it ran.

If the restore did abandon such a close, and retention had removed the last slot, the engine exited with the retention error. That was
[fixed later](bug-abandoned-close-after-quiet-period.md).

## Cost

One option and one method more, and one more member in a snapshot.

## Tests

`library/engine_snapshot_keeps_abandoned_events` and `library/engine_snapshot_keeps_abandoned_opening` failed at `a057335` as above, and
pass now, as does the tester's script with and without `--control`. `library/restore_after_quiet_period_stops_engine` covers the case of
idle batches, and passed before the fix too. It fails with the retention error if the engine of `4a8d190` omits `last_event_batch`.
