Superseded by [gateway-logins.md](gateway-logins.md).

# A delayed login with an open socket repeated its orders

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A member sent its login and 3 orders to a gateway that paused or lost its network for 2.3 s, and resent them through another. Its old socket
stayed open, or a proxy kept it open. Each order committed twice.

## Cause

The gateway took a TCP acknowledgment as proof that the login was the member's newest, as did the
[probe](bug-isolated-gateway-revives-old-login.md). It also ignored a newer session that had closed again.

## Fix

[Ordering logins by their connections](bug-unindexed-delayed-login-supersedes-newer.md) later replaced this fix.

`PrecedenceCheck` judges the account's latest session, open or closed. If the gateway did not know of it before the TCP handshake, and the
login is over 250 ms old, the index catches up. Unless it proves the session older, the login is rejected if orders follow it, or if the
log dates the session after the handshake. Only that last rule compares clocks, so a wrong clock cannot repeat an order.

Each worker remembers the sessions that the replicas have named. The member's next login therefore passes, even without an index.

Holding early orders until a later packet arrives was rejected: a slow proxy supplies later packets too.

## Cost

Such a login waits up to 1.5 s for the index. The newest login can be rejected once: if an abandoned opening commits while it waits, or if it
carries orders and the index cannot vouch for it. Logins within 250 ms count as concurrent.

## Tests

`gateway/revived_login_repeats_orders` and `gateway/delayed_login_supersedes_newer`, which fail at `1f4fde6`.
