# D11: two engines printed different digests for one slot

Found by an independent tester (a model) of the client libraries.

## How it showed

A copy that stopped at `--last-slot 2` had one resting order; a copy that got SIGTERM at slot 2 had none.

## Cause

A close takes no slot, so the book depended on how many later session events a copy had seen.

## Fix

The book and its snapshot remember the cancellations after the last slot, and the summary describes the book without
them.

## Cost

The summary copies the book once.

## Tests

`library/engine_digest_differs`, which fails at `b1a8ac1`.
