# C20: the example engine's standby exited instead of taking over

Found by an independent tester (a model) of the gateway.

## How it showed

After retention had removed the last report, the standby exited with "cannot resume".

## Cause

Report k had to be order k, so the engine needed the exact last order number.

## Fix

It resumes with `can_skip_order_numbers`, catches up with the stream, and continues after the last report that the
stream shows.

## Cost

One more catch-up at a takeover.

## Tests

`gateway/engine_takeover_fails_after_retention`, which fails at `b1a8ac1`.
