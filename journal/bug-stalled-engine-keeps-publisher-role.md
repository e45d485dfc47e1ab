# An engine without the stream kept the publisher's role

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A publisher that was cut off from the memory nodes renewed its lease, so the standby sent no fill in 60 s.

## Cause

The lease proves only that the process reaches the replicas.

## Fix

The publisher tests a quiet stream with `catch_up` each second, and closes its session after 5 s without progress.

## Cost

After an outage of more than 5 s, the engines go through one takeover.

## Tests

`gateway/stalled_engine_keeps_publisher_role`, which fails at `b1a8ac1`.
