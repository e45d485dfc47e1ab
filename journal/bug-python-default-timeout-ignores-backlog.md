# Python's default timeout ignored the wait behind other calls

Found by an independent tester (a model) of [the fix for a call's own timeout](bug-python-order-outlives-timeout.md).

## How it showed

In an outage, an order of `AsyncClient(timeout=1)` waited behind nine other calls and committed after 6.3 s.

## Cause

That fix covered only an explicit `timeout`. The client's timeout for back-pressure restarts whenever an earlier call advances.

## Fix

The client's timeout is the default of the same rule. `commit` still raises `TIMEOUT` for it, as it did for back-pressure.

## Cost

A call that waits behind others for the client's whole timeout now fails even while those advance. Each waiting asyncio call has a timer.

## Tests

`library/python_default_timeout_ignores_backlog` is the tester's script. It failed before.
