# With f = 0, the median of two memory clocks was their maximum

Found by an independent tester (a model) of the clock fixes.

## How it showed

Three hosts ran a replica and a memory node each. After a restart one host was 1 hour ahead and its replica started first. The log was dated 1 hour ahead.

## Cause

`MemoryClockSampler` took the upper median of a majority's replies. Of two replies, that can be the one from the replica's own host.

## Fix

It takes the lower median. If the two middle replies differ by over 2 s and an active node has not replied, it waits for that reply until the
request is 500 ms old, so a slow clock that replies early does not limit a correct replica.

## Cost

If exactly half of the replying memory nodes are behind, a lone replica's log stays behind until a peer or another node returns. The replica cannot
tell this from the case above, and only a lead is permanent.

## Test

`replicas/median_of_two_sets_log_time`.
