# Python's `close_session` returned `True` with an unknown order

Found by a review.

## How it showed

A restore left a client's order unknown. `flush` raised, but `close_session` and `abort_session` returned `True`.

## Cause

They waited only for the end of the session. The [fix of `flush`](bug-python-flush-hides-unknown-order.md) did not cover them.

## Fix

Both calls end with the check of `flush`, in `Client` and `AsyncClient`.

## Cost

They can raise where they returned.

## Tests

`library/python_close_hides_unknown_order`, which fails at `cefbf9d`.
