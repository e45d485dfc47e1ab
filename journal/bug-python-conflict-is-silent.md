# Python dropped a conflicting numbered order without a report

A tester (a model) reused a `first_order_number` with another payload, called `submit` without `on_outcome`, and then `flush`, `close_session` or `poll`.
The order was refused, but the calls returned `True` and the program exited with 0. A cancelled `commit_all` did the same.

## Cause

Two mechanisms each covered one path. The log line at exit looked for outcomes that no poll had taken, and only the end of a `with` block read the
flag that a poll set. A refusal also counted as received as soon as a call awaited it, even if that call never returned.

## Fix

The native client keeps the first refusal until a call has returned it or raised it. `flush`, `close_session` and the end of a block raise it, and
`close`, the destruction of the client and the exit log it. The four new cases in `test_numbered_orders.py` failed before the fix.
