Superseded by [gateway-logins.md](gateway-logins.md).

# A lost SYN-ACK rejects the only login

Found by an independent tester (a model) of [the handshake's fix](bug-lost-handshake-repeats-orders.md), which introduced it. Open.

## How it showed

A member logged out and connected again after 1 s. One SYN-ACK was lost, and the login was rejected with `S`.

## Cause

After one retransmission, a handshake can have taken 1 to 3.4 s, and the gateway assumes the longest. The previous login falls into that period.

## Why it is open

These options were rejected by argument, and not run:

- The round trip from TCP timestamps. RFC 7323 lets a peer echo a retransmitted SYN-ACK although it has been sending since the first, which would repeat orders.
- Not yielding to a login whose member has logged out. A delayed login that precedes that one would then repeat its orders.
- `tcpi_total_rto_time`. It needs Linux 6.7, and covers a SYN-ACK that the gateway's timer repeats, but not one that answers a repeated SYN. It could be only a partial fix.

## Tests

`gateway/lost_syn_ack_rejects_newest_login` is expected to fail.
