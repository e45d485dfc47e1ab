# `/health` missed a hung index disk

Found by a review.

## How it showed

With all writes to the index blocked for 25 s, `/health` still answered 200.

## Cause

The health report covered the workers and the thread that follows the log, but not the thread that uses the file. The index lags only after
another 32 MiB.

## Fix

Open.

## Tests

`gateway/health_ok_with_hung_index_disk`, which is expected to fail.
