Superseded by [gateway-logins.md](gateway-logins.md).

# With small quorums, one replica's clock revived an old login

Superseded by [account-ownership.md](account-ownership.md).

Found by an independent tester (a model) of the gateway.

## How it showed

With `max_byzantine_replicas = 0`, one replica was 1 s behind, and a gateway paused. For 4 of 40 accounts, the old login ended the newer
one, and its order committed twice.

## Cause

A client ignored the hosts' clocks if the other start lay below its own lower bound, on the grounds that two quorums share a replica.
Quorums of w replicas do so only if 2w > n.

## Fix

The hosts' clocks count whenever quorums can be disjoint, and since [a later find](bug-corrected-replicas-repeat-orders.md) always.

## Cost

In such a cluster, an older login on a host whose clock is ahead can [reject the newest](bug-fast-clock-rejects-newest-login.md).

## Tests

`gateway/one_skewed_replica_repeats_orders` failed before. `SessionFailureTest.OldClientYieldsAlthoughADisjointQuorumIsBehind`.
