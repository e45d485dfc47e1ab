Superseded by [gateway-logins.md](gateway-logins.md).

# Without a current index, a delayed login ended a newer connection

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A member logged in at a paused gateway, sent no order, left that socket open, and traded through another gateway after 2 s. The first
gateway had no stream key, or could not reach the memory nodes. When it continued, its login superseded the trading connection.

## Cause

Only the index knew when a session had opened. Without it, `PrecedenceCheck` probed the member, and an open socket passes a probe.

## Fix

One rule replaces that check, its probes and the sessions that the index observed: the later TCP connection wins. The gateway passes the
time of the handshake as `ClientOptions::start_time`, and the library yields to a session that started later.

The kernel rounds that time to a tick. The first attempt rounded it up for a connection that had waited under 250 ms, and
`gateway/paused_gateway_revives_old_login`, whose connections follow each other at once, failed in 14 of 16 runs. The receive timestamp of the
first data now selects a time within the tick, and that test passed 48 of 48 runs.

## Cost

The order now depends on clocks. The replicas correct a wrong one, unless one of them lies too. If a member tries two gateways at once,
abandons the later connection, and that close is lost, the abandoned login ends the other; none of its orders commits.
`SO_TIMESTAMPNS` makes the kernel read its clock for every received packet; that cost was not measured.

## Tests

`gateway/unindexed_delayed_login_supersedes_newer`, which fails at `a057335`. Two tests of Login Accepted replace the three
`PacketSocketTest` cases of the probe.

`gateway/abandoned_later_login_ends_connection` shows the abandoned login whose close is lost, and is expected to fail. It ended the live
connection in 5 of 5 runs, and did not when the close arrived.
