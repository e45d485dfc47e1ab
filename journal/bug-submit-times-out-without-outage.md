# `submit` timed out on a large input without an outage

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

With 20 MB of input on 20 Mbit/s and `--timeout 5`, it exited 1, although acknowledgments were at most 0.18 s apart.

## Cause

It passed `--timeout` to each order, so the wait behind up to 16 MiB of earlier lines counted.

## Fix

The orders have no timeout. The command fails once its oldest pending line has been the oldest for `--timeout`. Only a timed-out order
named full disks as its cause, so `get_connection_error` now does too.

## Cost

None.

## Tests

`admin/submit_times_out_without_outage` got 12,448 of 20,000 acknowledgments at `a057335`.
