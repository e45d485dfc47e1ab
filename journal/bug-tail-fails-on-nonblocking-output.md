# `tail` printed a spliced line to a non-blocking pipe

Found by an independent tester (a model) of [the same fix in `submit`](bug-submit-fails-on-nonblocking-output.md).

## How it showed

With `O_NONBLOCK` on its pipe, `tail` printed 2,811 of 100,000 slots and exited 1. One line joined parts of two slots.

## Cause

stdio drops its buffer after `EAGAIN` and continues. We had wrongly assumed that the other commands merely fail.

## Fix

All commands write standard output through `write_text`, which waits for room, and write nothing after an error.

## Cost

None.

## Tests

`admin/tail_fails_on_nonblocking_output`, which fails at `cda0ae3`.
