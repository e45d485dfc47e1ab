# A gateway with a hung index disk did not exit

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

It still ran 20 s after SIGTERM.

## Cause

The destructor of `StreamIndex` joins the file thread and stores a last update, without a deadline.

## Fix

A watchdog thread ends the process 6 s after the signal. The next start discards an incomplete update, as after a crash. An uninterruptible
wait in the kernel still keeps the process.

## Cost

After such an exit, the next start reads those slots again.

## Tests

`gateway/hung_index_disk_blocks_exit` saw no exit in 20 s at `a057335`.
