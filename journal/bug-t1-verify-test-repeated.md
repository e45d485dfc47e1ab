# T1: a test repeated `verify` until it passed

Found by a review of the tests.

## How it showed

`StoredHistoryTest.BackupAndVerifySucceedWhileRetentionRemovesHistory` had failed in CI, and then got a retry loop.

## Cause

The loop hid [D6](bug-d6-verify-exit-code.md): `verify` failed for a healthy node that had missed a trim.

## Fix

D6 is fixed, and the loop is gone.

## Cost

None.

## Tests

That test passed 201 of 201 runs, three at a time, at load averages of 80 to 120.
