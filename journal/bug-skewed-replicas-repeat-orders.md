# Replica clocks that were ahead let an old process repeat its order

Superseded by [account-ownership.md](account-ownership.md).

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

Three replicas were 2 s ahead, and the other two crashed. A paused process then superseded its successor, and the order
committed twice.

## Cause

A correct start time was limited to the clocks of whichever three replicas answered, so two processes were dated on
different clocks. That fix had introduced this.

## Fix

The nonce also holds the offset of the host's clock. A client yields if either the replicas' clock or the hosts' clocks
date the other one later, because yielding in error costs only a new connection.

## Options and remainders

The log's time would be the same at all replicas, but jumps at a leader change and stands still in an outage.

## Cost

The nonce has 48 random bits instead of 64, beside a time in nanoseconds. A wrong host clock can again [reject the
newest login](bug-fast-clock-rejects-newest-login.md).

## Tests

`library/skewed_replicas_repeat_orders` and `SessionFailureTest.OldClientYieldsAlthoughItsSuccessorsQuorumIsBehind`.
