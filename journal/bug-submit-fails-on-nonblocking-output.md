# `submit` lost acknowledgments on a non-blocking pipe

Found by an independent tester (a model) of [the fix for slow terminals](bug-submit-times-out-on-slow-terminal.md),
which caused it.

## How it showed

If another process had set `O_NONBLOCK` on the pipe, `submit` exited 1 after 2,336 acknowledgments of 31,901 committed
orders.

## Cause

The new thread wrote through stdio, which fails on `EAGAIN`.

## Fix

It calls `write`, and waits for room. The main loop also no longer polls standard output, which could spin during a
write.

## Cost

None.

## Tests

`admin/submit_fails_on_nonblocking_output`.
