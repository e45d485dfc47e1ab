# A Python consumer of events stopped in shared history

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

`iterate_events` had yielded the opening before slot 1. A restore kept slots 1 to 8 and abandoned the buffered slots 9 and 10. The iterator
raised `HISTORY_CHANGED` and yielded no slot.

## Cause

A subscriber's position is a slot, so `rewind_to_consumer` gave up whenever the consumer's last event was a session event.

## Fix

Open.

## Tests

`library/python_events_stop_in_shared_history`, which is expected to fail.
