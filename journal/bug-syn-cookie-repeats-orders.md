Superseded by [gateway-logins.md](gateway-logins.md).

# A link cut in a handshake with a SYN cookie revived an old login

Found by an independent tester (a model) of [the handshake's fix](bug-lost-handshake-repeats-orders.md).

## How it showed

The gateway's host answered with a SYN cookie, TCP timestamps were off, and the link failed directly after the member's `connect`. After the repair,
the old login ended a newer one on another gateway, and its order committed twice.

## Cause

Such a socket has neither a retransmission count nor a round-trip sample, and the gateway took its handshake's duration for 0.

## Fix

A handshake without a sample counts as 120 s long, the lifetime of a cookie. In 3,000 loopback connections for each combination of cookies and timestamps,
the sample was missing always with cookies and without timestamps, and otherwise never.

## Cost

A login on such a connection is rejected with `S` if the account's previous login came in the last 120 s. By default, Linux uses cookies only while the SYN queue overflows.

## Tests

`gateway/syn_cookie_repeats_orders` failed before.
