# A command aborted when its error met a full non-blocking pipe

Found by an independent tester (a model) of the clients.

## How it showed

`submit 2>&1` died of `SIGABRT` instead of naming an invalid line.

## Cause

`fmt::print` throws if the write fails.

## Fix

The errors and warnings of all commands use [`write_text`](bug-tail-fails-on-nonblocking-output.md).

## Cost

None.

## Tests

`admin/submit_loses_error_on_nonblocking_output`, which fails at `cda0ae3`.
