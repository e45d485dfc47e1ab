# A `submit` that started on full disks did not name them

Found by an independent tester (a model) of the operator's tools.

## How it showed

It reported only "no session opened within 6 s".

## Cause

The library withholds an opening while the disks are full, and named that cause only in the outcome of an order.

## Fix

`get_connection_error` [names it too](bug-submit-times-out-without-outage.md).

## Cost

None.

## Tests

`admin/submit_hides_full_disks`, which fails at `a057335`.
