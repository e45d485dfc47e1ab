# B4: `submit` in `on_outcome` raised for orders that committed

Found by an independent tester (a model) of the client libraries.

## How it showed

A blocking client whose `on_outcome` submits the next order raised `RecursionError` once one poll brought about 250
outcomes. In one run at `b1a8ac1`, 4,172 orders were delivered although their `submit` had raised.

## Cause

`submit` queued its order and then polled, and the poll ran `on_outcome` for the next outcome inside the previous
callback. Any exception from a callback also left `submit` after the order had its number.

## Fix

Dispatch has two steps. Routing outcomes to waiting `commit` calls may nest. Only the outermost call runs `on_outcome`,
and only for the outcomes that it found at its start, so `poll` returns in a closed loop too. A `submit` that has accepted its order leaves a callback's
exception to the next call; running the callbacks first [reordered calls](bug-python-submit-overtaken-by-callback.md).
 `commit` must run callbacks while it waits, so it adds a note with its
submitted orders to their exception. Callbacks also stop at `close`.

## Options and remainders

Refusing `commit`, `flush` and reads in a callback was simpler, but they are documented to work there. A signal handler
can still raise between the return of the native call and the caller's assignment; no Python function can exclude that.
`on_outcome` reports such an order, and since [a later fix](bug-python-submit-hides-order-number.md) so does `last_order_number`.

## Cost

An exception from `on_outcome` can arrive one call later.

## Tests

`library/python_submit_in_callback`, and two tests in `clients/python/tests/test_interrupted_calls.py`. All fail at
`b1a8ac1`.
