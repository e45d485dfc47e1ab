Superseded by [gateway-logins.md](gateway-logins.md).

# Replica clocks over 33 s behind revived an old login

Found by an independent tester (a model) of the clock fixes.

## How it showed

With `max_byzantine_replicas = 0`, one replica was 40 s behind, and a gateway paused with a login and an order. The old login ended the newer
one, and the order committed twice. Three such replicas did the same with the default quorums.

## Cause

The [offset of the host's clock](bug-skewed-replicas-repeat-orders.md) in the nonce had 16 bits and saturated at 32.767 s, so the older client could not recover
its successor's host time.

## Fix

The offset has 32 bits. The rule that compares two starts is unchanged.

## Options and remainders

The offset saturates at 24.8 days. To treat a saturated offset as later would let one liar, which understates the session's age, block the identifier.

## Cost

The nonce has 32 random bits instead of 48, beside a time in nanoseconds. Its size is unchanged. An earlier nonce reads as a random offset, as those of release 0.2.0 already did.

## Tests

`gateway/saturated_offset_repeats_orders` failed before.
