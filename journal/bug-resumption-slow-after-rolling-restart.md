# Resumptions are slow again after a rolling restart (open)

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

500 resumptions took 5.3 and 7.1 s instead of 0.2 s. This is a remainder of C9.

## Cause

From the code: the retained last entries of the sessions exist only in memory.

## Fix

None attempted yet. To try: rebuild them in the background after a restore.

## Tests

`core/resumption_slow_after_rolling_restart` is expected to fail.
