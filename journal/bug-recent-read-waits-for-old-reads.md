# The read of the newest slot waited for its client's old reads

Found by an independent tester (a model) who recorded clients' requests. Behind 1,000 reads scattered over 30 million slots, the read of
a new order's slot took 8.2 and 8.4 s.

## Cause

`SlotReader` put every new read into the next sweep, which began only after the whole current one.

## Fix

During a sweep, reads of the last 256 known slots, or of the client's last entry, get a queue of their own. Its queries alternate with the
sweep's, so neither starves. In one run of the tester's script, the read then took 0.1 s.

## Cost

A sweep can lose half of its window. A cached slot that is less recent still waits for the sweep.

## Test

`ReadTest.ReadOfTheNewestSlotDoesNotWaitForASweep` fails without the fix. The script writes 10 GB, so it is not among the tests.
