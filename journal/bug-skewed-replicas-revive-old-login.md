Superseded by [gateway-logins.md](gateway-logins.md).

# Replica clocks that were behind revived an old login

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

Three replicas were 1 s behind, and a gateway paused. For 2 of 20 accounts, the old login ended the newer one, and its
order committed twice.

## Cause

A correct start time was limited to the clocks of whichever three replicas answered, so two processes were dated on
different clocks. That fix had introduced this.

## Fix

That of [the same mistake in the library](bug-skewed-replicas-repeat-orders.md).

## Cost

See there.

## Tests

`gateway/skewed_replicas_revive_old_login`.
