# B2: orders committed unanswered before `first_slot`

Found by an independent tester (a model) of the gateway.

## How it showed

With `messages.first_slot` beyond the end of the log, a `combined` member got Login Accepted at 1 and no answers, so the
documented steps doubled its orders.

## Cause

The streams skip the slots below `first_slot`, but the index served logins before the log had reached it.

## Fix

Such a login is rejected before it opens a session, and `/health` names the cause.

## Cost

Logins with messages wait until the log reaches `first_slot` or the operator lowers it.

## Tests

`gateway/future_first_slot_duplicates_orders`, which fails at `b1a8ac1`.
