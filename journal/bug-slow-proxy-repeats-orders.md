Superseded by [gateway-logins.md](gateway-logins.md).

# A slow proxy delivers an abandoned login with its orders (open)

Suspected by an independent tester (a model) of the gateway, from the [fix of B1](bug-b1-abandoned-login.md).

## How it showed

A member sent its login and an order to a stalled proxy, left, and resent through another gateway. The proxy then connected
and forwarded the data 2 s before the close. The order committed twice.

## Cause

The gateway sees a new connection whose peer acknowledges Login Accepted. A Login Request has no time or token.

## Attempts

[Dating the login by its TCP handshake](bug-revived-login-repeats-orders.md) covers a proxy that connects at once and delays
only data. If it connects late, the gateway gets the same bytes at the same times as from a live member, so no rule can separate the two.
Refusing all orders that precede Login Accepted would break members that send them, and a proxy can also deliver them just
after it. A member that waits for Login Accepted repeats no order.

## Tests

`gateway/slow_proxy_repeats_orders` is expected to fail. Its control is the covered case.
