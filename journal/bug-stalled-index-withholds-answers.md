# A member traded without its fills while the index stalled

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway was cut from the memory nodes for 40 s, and reached the replicas. A `combined` member committed 80 orders and got 2 of 160 messages.

## Cause

Orders and the lease use the replicas, and messages come from the memory nodes. Nothing connected the two.

## Fix

While the index is not ready, each such session reads the latest slot from the replicas every 2 s. It ends if the index has not reached that
slot 10 s later, so the engine cancels the resting orders. Time in which the replicas do not answer is an outage, and does not count.
Comparing only the own committed slots would have missed a member that just waits for fills.

## Cost

These reads, and a disconnection whenever the index lags by 10 s.

## Tests

`gateway/stalled_index_withholds_answers`, which fails at `1f4fde6`.
