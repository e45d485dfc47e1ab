# A member traded without its fills while the index stalled

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway was cut from the memory nodes for 40 s, and reached the replicas. A `combined` member committed 80 orders and got 2 of 160 messages.

## Cause

Orders and the lease use the replicas, and messages come from the memory nodes. Nothing connected the two.

## Fix

`ClusterProbe` reads the latest slot from the replicas every second. Once the index lacks a slot 10 s after that, every stream with messages
ends, so the engine cancels the resting orders. A failed read means an outage, and restarts that time.

The first fix made these reads in each session. It missed [feed logins](bug-stalled-index-withholds-feed-fills.md) and
[sessions that had ended](bug-stalled-index-keeps-ended-connection.md).

## Cost

With `[messages]`, the probe also runs without a metrics port. Members are disconnected whenever the index lags by 10 s.

## Tests

`gateway/stalled_index_withholds_answers`, which fails at `1f4fde6`.
