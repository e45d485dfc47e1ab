Superseded by [gateway-logins.md](gateway-logins.md).

# An old login at an isolated gateway ended the newer connection

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

A gateway lost its network for 2 s with a login pending. The member logged in elsewhere and resent. After the repair the
old login committed its 3 orders again, and superseded the newer connection. The [fix of B1](bug-b1-abandoned-login.md)
stopped the orders, but the newer connection still ended. A paused gateway that lost the FIN did the same.

## Cause

Nothing orders the logins of two gateways, except their openings in the log. The member's FIN is retransmitted later
than the gateway redials the replicas, and the library superseded whichever session it then found.

## Fix

[Ordering logins by their connections](bug-unindexed-delayed-login-supersedes-newer.md) later replaced this fix.

A login supersedes a session only if its member was connected after that session had opened. An opening names its
session number, so it can end only the session before it. The library now asks `can_open_session` before it
signs one, and the gateway needs one of two proofs:

- Its index saw that session open before the member's TCP handshake. The kernel dates the handshake, so a pause of the
  gateway does not shift it.
- The member's TCP acknowledges a *probe* that was sent after the replicas had named that session. The probe is the first
  byte of the answer, which is 0 in Login Accepted and in Login Rejected. A closed socket answers it with a reset.

If yet another session opens meanwhile, a second probe completes that byte to an empty Debug packet.

The index now receives session events, and a restore that abandons only such events fails its subscriber. It therefore
deletes its file only if the file's own position is abandoned.

## Options and remainders

Probing every login needs no index, but splits Login Accepted at each failover, and some members read it with one `recv`. Rejecting instead of
probing would refuse live members whenever the index lags. A TCP keep-alive draws no reset from a closing socket.

A socket that is left open, or a proxy, still acknowledges the probe. That took a [second fix](bug-revived-login-repeats-orders.md).

## Cost

A login that needs a probe waits for one round trip to the member, up to one 50 ms tick, and a second status query.

## Tests

`gateway/isolated_gateway_revives_old_login` and `gateway/paused_gateway_revives_old_login`, which fail at `1f4fde6`;
`PacketSocketTest.*`.
