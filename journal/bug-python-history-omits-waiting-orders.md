# An asyncio history omitted orders under back-pressure

Suspected by an independent tester (a model) of the clients, from the code.

## How it showed

After 20 calls of `submit` with `max_pending_orders=1`, `read_order_history` reported 1 order.

## Cause

The native read waits for its pending orders, and knows nothing of the calls in `AsyncClient`'s backlog.

## Fix

The read starts once the earlier calls have left the backlog.

## Cost

None.

## Tests

`test_order_history_includes_orders_under_back_pressure`, which fails without the fix.
