# Python sent an order long after its timeout

Found by an independent tester (a model) of the client libraries.

## How it showed

In an outage with `max_pending_orders` pending, `commit(payload, timeout=0.5)` blocked for 8 s, and the stale order then committed.

## Cause

The timeout was passed on unchanged when the native client at last accepted the order. `AsyncClient` had the same mistake.

## Fix

The wait under back-pressure counts toward the order's timeout, also behind other calls. For each further payload of `commit_all`, it starts when the
previous one is accepted. Starting all at the call was rejected, because it would refuse the end of a long pipeline on a healthy cluster.

## Cost

`submit` with a `timeout` can now raise `TIMEOUT` under back-pressure, since no order number exists to report a refusal for.

## Tests

`library/python_order_outlives_timeout` failed before, for both clients.
