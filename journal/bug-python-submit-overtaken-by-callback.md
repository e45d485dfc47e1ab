# An order from `on_outcome` overtook an earlier `submit`

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

With a sliding window, the log held the calls in the order 0, 1, 3, 2, 5, 4.

## Cause

The first [fix of B4](bug-b4-python-submit-in-callback.md) ran the callbacks before `submit` queued its order. Under
back-pressure, 0.2.0 had the same fault.

## Fix

A nested call first submits the payloads of the calls around it. `submit` queues its order first, and leaves a
callback's exception to the next call.

## Cost

That exception arrives one call later.

## Tests

`library/python_submit_overtaken_by_callback`.
