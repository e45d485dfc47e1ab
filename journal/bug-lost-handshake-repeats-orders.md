Superseded by [gateway-logins.md](gateway-logins.md).

# A link cut during the TCP handshake revived an old login

Found by an independent tester (a model) of the gateway.

## How it showed

A link failed after the SYN-ACK. The member sent a login and an order, timed out without closing the socket, and continued on another gateway.
After the repair, the old login ended the newer one, and the order committed twice.

## Cause

The gateway dated a connection at the end of its handshake, but a member can send from the SYN-ACK on.

## Fix

It subtracts the handshake's duration: the kernel's first round-trip sample, or the timeouts of all SYN-ACKs if one was retransmitted.

## Options and remainders

The kernel counts no SYN-ACK that its own host could not send. Such a handshake is dated too late, like
[a slow proxy's](bug-slow-proxy-repeats-orders.md). SYN cookies have [their own fix](bug-syn-cookie-repeats-orders.md).

## Cost

A login with a retransmitted SYN-ACK counts as at least 3.4 s old. It is rejected once if the account's previous login came in that period.

## Tests

`gateway/lost_handshake_repeats_orders` failed before.
