# With f = 0, the first three replies of five set the log's time

Found by an independent tester (a model) of [the lower median](bug-median-of-two-sets-log-time.md).

## How it showed

Two hosts of five were 1 hour ahead, all memory nodes ran, and the replica of one fast host restarted alone. The log was dated 1 hour ahead.

## Cause

`MemoryClockSampler` took the median of the first majority of replies, and waited for more only on a tie. Two of the first three could be fast.

## Fix

If any two replies differ by over 2 s, it waits for all other nodes until the request is 500 ms old. That includes inactive nodes, because a replica
that has just started may still be connecting to them.

## Cost

While the memory nodes' clocks disagree and a node is down, a lone replica's first proposal waits at least 500 ms longer.
If the correct nodes reply later than that, the fast ones still form the median.

## Test

`replicas/first_replies_set_log_time` failed in 2 of 3 runs before. It allows a lead of 5 s, because leads of 2.5 s occur on a loaded machine with and without the fix.
