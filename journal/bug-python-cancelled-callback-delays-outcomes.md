# A `CancelledError` in `on_outcome` delayed the later outcomes

Suspected by an independent tester (a model) of the clients and the gateway.

## How it showed

A callback that always raised it got 12 of 2,000 outcomes in 30 s.

## Cause

`AsyncDriver` requested another poll only after an `Exception`, which `CancelledError` is not.

## Fix

It handles both alike.

## Cost

None.

## Tests

`library/python_cancelled_callback_delays_outcomes`, which fails at `a057335`.
