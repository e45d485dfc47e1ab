# A feed-only gateway was healthy without replicas while it built its index

Found by an independent tester (a model) of the gateway.

## How it showed

All replicas were dead, and a gateway without accounts read the history over slow links. `/health` was 200 throughout.

## Cause

The [check for new batches](bug-feed-gateway-healthy-without-replicas.md) also counted historical ones.

## Fix

A batch counts only if the index was ready in the previous round, so it had reached the end of the log.

## Cost

Such a gateway answers 503 while it builds its index or the index lags, also if the cluster works.

## Test

`gateway/feed_gateway_healthy_while_indexing`, which fails at `e5bb0ec`.
