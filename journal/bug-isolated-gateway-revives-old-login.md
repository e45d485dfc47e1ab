# An old login at an isolated gateway ends the newer connection (open)

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway lost its network for 2 s with a login pending. The member logged in elsewhere and resent. After the repair the
old login committed its 3 orders again, and superseded the newer connection.

## Cause

Nothing orders the logins of two gateways, except their openings in the log. The member's FIN is retransmitted later
than the gateway redials the replicas.

## Fix

The [fix of B1](bug-b1-abandoned-login.md) stops the orders. **Open:** the gateway learns that the member has left only
from the reset that follows Login Accepted, which needs the open session. The newer connection therefore still ends, and
the engine cancels its resting orders.

## Options and remainders

Considered and not built: a Debug packet before the opening would draw the reset, but nothing may precede Login
Accepted. A TCP keep-alive draws no reset from a closing socket. Comparing the login's arrival with the time of the
account's latest opening needs a clock that is exact to well under a second. Rejecting every login whose gateway had to
redial would also reject logins during each failover; that is the option to try next.

## Tests

`gateway/isolated_gateway_revives_old_login` fails on a repeated order, and expects the closed connection.
