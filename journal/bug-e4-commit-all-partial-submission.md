# E4: `commit_all` raised and still sent its earlier payloads

Found by an independent tester (a model) of the client libraries.

## How it showed

`commit_all([b"a", b"b", b""])` raised `INVALID_ARGUMENT` and left two orders pending, so a corrected retry doubled
them. A generator that raised, a back-pressure timeout and the end of the session had the same effect.

## Cause

It submitted each payload before it looked at the next.

## Fix

It reads and validates all payloads first. After a partial submission it returns an outcome for every payload; those
without a number are `REFUSED` with the order number 0.

## Cost

All payloads of a generator are in memory at once. A caller that relied on the exception after a partial submission must
check the outcomes.

## Tests

The first two tests in `clients/python/tests/test_interrupted_calls.py`, which fail at `b1a8ac1`.
