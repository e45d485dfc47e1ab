# A Python consumer of events stopped in shared history

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

`iterate_events` had yielded the opening before slot 1. A restore kept slots 1 to 8 and abandoned the buffered slots 9 and 10. The iterator
raised `HISTORY_CHANGED` and yielded no slot.

## Cause

A subscriber's position is a slot, so `rewind_to_consumer` gave up whenever the consumer's last event was a session event.

## Fix

The subscriber withholds the buffered events up to the next slot, and reconnects after that slot. If the cluster confirms this position, the
slot and the session events before it are shared, and it yields them. `library/python_events_at_restore_boundary` checks the last kept and
the first abandoned slot.

## Cost

It still raised if the next slot was not yet buffered, so [another mechanism](bug-python-events-stop-at-unbuffered-slot.md) replaced it.

## Tests

`library/python_events_stop_in_shared_history`, which fails at `cefbf9d`.
