# An asyncio subscriber dropped shared slots at a restore

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

A consumer had taken slots 1 to 3, and a restore kept 8 of 10. It got `HISTORY_CHANGED`, whose text named slot 10, instead of slots 4 to 8.

## Cause

The [first fix](bug-python-yields-abandoned-slots.md) emptied the buffer, and reported the verdict on the position at its end.

## Fix

The native subscriber resumes at the first event that was not yielded, so the verdict concerns the consumer. If the last yielded event was a
session event, a resumption would repeat it, so the consumer gets an error that names its own position.

## Cost

The buffered slots are read again.

## Tests

`library/python_subscriber_drops_shared_slots`.
