# A running subscriber lost session events at a restore

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A consumer read one slot with `iterate_orders`, and continued with `iterate_events`. After a restore, it missed a close that was kept,
without an error.

## Cause

`can_omit_leading_session_events` also applied when the stream restarted, so that began at a checkpoint after undelivered events.

## Fix

The core restarts at its last delivered batch. The Python subscriber, which reconnects if a restore abandons its buffer, clears the option
once a slot was taken. If that history is removed, only `iterate_orders` sets it again.

## Cost

That reconnection can replay one more checkpoint interval.

## Tests

`library/restore_skips_session_events` missed the close at `a057335`. `library/python_rewind_skips_session_events` missed it with only the
core fixed.
