# B5: a caught `KeyboardInterrupt` made a subscriber skip slots

Found by an independent tester (a model) of the client libraries.

## How it showed

A consumer that caught the exception and took a new iterator missed up to 4,096 slots without an error: 3 gaps in 12
replays in one run at `b1a8ac1`.

## Cause

The subscriber took all buffered events from the native object and converted them in a generator, so an exception
discarded the rest. The native callbacks also called two Python classes inside `Poller::poll`, where a signal handler
could raise through the library.

## Fix

The native object appends plain tuples to one deque. The iterator converts the first event while it is still in the
deque, then deletes and yields it. CPython runs signal handlers only in calls and backward jumps, and none lies between
those two steps. The client's outcomes and replies had the same pattern (`extend`, then `clear`, which could repeat
outcomes) and now use the same rule.

## Options and remainders

`iterate_orders` as a filter around `iterate_events` would still lose one slot, in the filter's `isinstance` call. Both
now run the same generator.

## Cost

Not measured; the work for each event is about the same.

## Tests

`library/python_interrupt_skips_slots` tolerates a gap of one slot. `test_signals_lose_and_repeat_no_slot` in
`clients/python/tests/test_interrupted_calls.py` raises every millisecond and tolerates none. Both fail at `b1a8ac1`.
