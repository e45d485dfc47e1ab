# `submit` timed out behind a stalled terminal

Found by an independent tester (a model) of [the fix for slow pipes](bug-submit-times-out-on-slow-output.md).

## How it showed

With a pseudoterminal that was not read for longer than `--timeout`, `submit` exited 1 on a healthy cluster, with 4,681
lines in doubt.

## Cause

The earlier fix wrote 4 KiB whenever `poll` reported room. Only a pipe guarantees that much, so the write to a terminal
still blocked.

## Fix

Another thread writes the output (`AsyncOutput`), whatever kind of file it is. `O_NONBLOCK` was not chosen, since the
shell shares that flag. `tail` has no timeout that runs during a write.

## Cost

One short-lived thread per write. Output that accumulates meanwhile shares the next one.

## Tests

`admin/submit_times_out_on_slow_terminal`, which fails at `1f4fde6`.
