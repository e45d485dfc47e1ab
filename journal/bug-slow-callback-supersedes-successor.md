# A client with a slow callback superseded its successor

Superseded by [account-ownership.md](account-ownership.md).

Found by an independent tester (a model) of the clients. A resuming client spent 400 ms of each poll in a callback. It superseded a client
that had started 200 ms later on the same host.

## Cause

Its age ended at the start of the poll, but was subtracted from the present wall time. The callback's duration made it seem younger.

## Fix

That of [the suspended client](bug-suspended-client-supersedes-successor.md), at no further cost: the age is at least the interval on the wall clock.

## Test

`library/slow_callback_supersedes_successor`.
