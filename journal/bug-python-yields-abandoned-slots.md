# A Python subscriber yielded slots that it knew to be abandoned

Suspected by an independent tester (a model) of the clients, from the code.

## How it showed

After a restore to slot 5, an `AsyncSubscriber` that had already received `HISTORY_CHANGED` yielded slots 6 to 10 first.

## Cause

Every error waited behind the buffer of up to 4,096 events.

## Fix

That error empties the buffer, as in the C++ library. A blocking subscriber polls only with an empty buffer, so it learns
of the restore after those slots, like any consumer that took them earlier.

## Cost

Buffered slots of the shared history were dropped too, which took a [second fix](bug-python-subscriber-drops-shared-slots.md).

## Tests

`library/python_yields_abandoned_slots`, which fails at `1f4fde6`.
