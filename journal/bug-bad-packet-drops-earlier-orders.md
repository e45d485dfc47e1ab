# An invalid packet dropped the valid orders before it

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

In a 3 s outage, 10 orders followed by an empty one got no answer and never committed.

## Cause

The 1 s limit of a logout applied to every reason for closing.

## Fix

The limit starts only at a logout, at the end of the member's stream or at a shutdown.

## Cost

After an invalid packet or the removal of its login, a connection stays until its orders are answered.

## Tests

`gateway/bad_packet_drops_earlier_orders`, which fails at `b1a8ac1`.
