# B6: back-pressure reordered asyncio calls, and cancellation dropped an order

Found by an independent tester (a model) of the client libraries.

## How it showed

Under back-pressure, a later `commit` overtook 4,463 orders of an earlier `commit_all`. The order of a cancelled task
was never sent.

## Cause

`commit_all` took the fair lock once for each order, and a waiting payload lived only in the frame of its task.

## Fix

Each call appends its orders to one backlog of the client, which every poll drains. `close_session` and `flush` wait
behind that backlog. If the order of a cancelled call can never be submitted, the loop's exception handler gets the
cause.

## Options and remainders

Holding the lock in a task under `asyncio.shield` is shorter, but an application that cancels all tasks would cancel
that one too.

## Cost

The payload of a cancelled call stays in memory until it is submitted, or until the backlog has made no progress for
`timeout`.

## Tests

`library/async_back_pressure_order`, and two tests in `clients/python/tests/test_interrupted_calls.py`. All fail at
`b1a8ac1`.
