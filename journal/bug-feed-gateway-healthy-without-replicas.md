# A feed-only gateway was healthy without replicas

Found by an independent tester (a model) of the gateway. It is a remainder of [D3](bug-d3-feed-gateway-health.md).

## How it showed

All replicas were killed, and `/health` of a gateway without accounts stayed at 200.

## Cause

The probe of the replicas needs an account's key. The check of D3 needs only the memory nodes.

## Fix

Without accounts, the index must have received a batch within 3 s. An idle leader commits one at least every 0.4 s.

## Cost

Such a gateway answers 503 whenever the cluster commits nothing, as with full disks, although it still serves the history. A rebuild of
the index counted as progress until a [later fix](bug-feed-gateway-healthy-while-indexing.md).

## Test

`gateway/feed_gateway_healthy_without_replicas`, which fails at `4a8d190`.
