# An unused `iterate_orders` made `iterate_events` omit session events

Suspected by an independent tester (a model) of the clients, from the code.

## How it showed

After retention had removed a session's close, `iterate_events` ended without it and without `OUT_OF_RETENTION`.

## Cause

`iterate_orders` allowed the omission of leading session events when it created its iterator.

## Fix

It does so when the iterator first advances.

## Cost

None.

## Tests

`library/python_unused_iterator_omits_events`, which fails at `1f4fde6`.
