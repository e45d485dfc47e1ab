# A long replay of answers waited for a paused index

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A full disk had paused the index. A member requested 5,000 answers and committed 10 orders, and got no answer in 40 s.

## Cause

Only replays of up to 4,096 answers left a lagging index for the replicas.

## Fix

A longer one does so once the index has made no progress for 4 s. If the replicas lack the history too, the connection ends.

## Cost

Replays from the replicas are much slower.

## Tests

`gateway/paused_index_hangs_answers_replay`, which fails at `1f4fde6`.
