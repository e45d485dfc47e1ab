# `/health` missed a hung index disk

Found by a review.

## How it showed

With all writes to the index blocked for 25 s, `/health` still answered 200.

## Cause

The health report covered the workers and the thread that follows the log, but not the thread that uses the file. The index lags only after
another 32 MiB.

## Fix

With `[messages]` or feeds, `/health` fails once the file thread has completed no round for 10 s, which is the timeout of a replay.

## Cost

A working disk is also reported while one operation takes that long.

## Tests

`gateway/health_ok_with_hung_index_disk`, which fails at `cefbf9d`.
