# The example engine could not resume its snapshot after a quiet period

Found by an independent tester (a model) of the clients, who also suspected the case of the running subscriber.

## How it showed

No order arrived for longer than the retention age. An engine that had seen every event exited with "the retention rule removed the
history at slot 2" when it restarted directly after SIGTERM. A paused `tail` and a Python `iterate_orders` failed when retention
removed only batches without a slot.

## Cause

A subscriber's position was a slot, and session events take none. So a consumer of events needed all batches since its last order.
A running subscriber treated every removed batch as a removed slot.

## Fix

The position includes a batch count: `Subscriber::get_delivered_batch_count` and `SubscriberOptions::delivered_batch_count`. The stream
starts at the last checkpoint within those batches, and drops their events. A restore lowers the count to the shared prefix. The engine
saves it in its snapshot, and a running subscriber continues from it after a restore.

A subscriber without `on_session_event`, and Python's `iterate_orders`, start again at their next slot after `kOutOfRetention`. They
report the error if that passes no batch.

## Options and remainders

`can_omit_leading_session_events` in the engine would have lost closes silently, so it was not tried.

A consumer of events still fails if retention removes batches that it has not read, since they can hold events. Python and
`tail --events` got the batch count [later](bug-event-consumers-fail-after-quiet-period.md).

## Cost

One option and one method more. A subscriber connects once more before it reports removed slots, and after a restore that abandons
batches that it had passed. A snapshot without the count resumes as before.

## Tests

`library/engine_restart_fails_after_quiet_period`, `library/engine_restart_applies_missed_closes` and
`library/paused_subscriber_fails_in_idle_log`. Each failed at `a057335` with the retention error, and passes now.

The gateway's index takes no session events, so the fix covers it. `gateway/paused_index_fails_in_idle_log` logged "the index has failed
and will restart" at `a057335`, and passes now.
