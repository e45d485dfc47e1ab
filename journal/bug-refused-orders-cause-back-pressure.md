# Refused orders counted as pending

Found by an independent tester (a model) of the clients.

## How it showed

In an outage, a client with `max_pending_orders = 300` met back-pressure with 48 pending orders, after 252 refusals.

## Cause

`OrderQueue` indexed its orders by number, so a refused order left only from the front. The limits counted from the
oldest pending order, whereas the public header counts orders without a final outcome.

## Fix

Each queued order holds its number, and the limits count pending orders and bytes. The queue is compacted when refused
orders outweigh the pending ones, so its memory stays proportional to the limits.

## Cost

8 bytes for each pending order.

## Tests

`library/refused_orders_cause_back_pressure`, `SubmissionTest.RefusedOrdersBehind*` and the seeded
`OrderQueue.Refusals*` failed before. The tester's script now passes with and without `--control`.
