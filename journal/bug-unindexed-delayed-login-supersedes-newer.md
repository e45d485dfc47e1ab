# Without a current index, a delayed login ends a newer connection

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A member logged in at a paused gateway, sent no order, left that socket open, and traded through another gateway after 2 s. The first
gateway had no stream key, or could not reach the memory nodes. When it continued, its login superseded the trading connection.

## Cause

Without an observation from the index and without early orders, `PrecedenceCheck::consult_index` only probes the member, and an open socket
passes the probe.

## Fix

Open, and not attempted. Rejecting unless the session is proven older would also reject, once, every login that waits over 250 ms in a
failover to such a gateway. A fix without that cost needs the session's opening time in the replicas' answer.

## Tests

`gateway/unindexed_delayed_login_supersedes_newer`, which is expected to fail.
