# A client on a suspended host superseded its successor

Superseded by [account-ownership.md](account-ownership.md).

Found by an independent tester (a model) of the clients. `fenceline submit` was paused before its session opened, with its monotonic clock
stopped. It then closed its successor's session and committed the same order again, in three of three runs.

## Cause

A resuming client took its start to be the wall time minus its monotonic age, which omits a suspension.

## Fix and cost

The age is now the longer of the intervals on the two clocks, for all clients. A forward step of the wall clock counts too, so it can
close a client that is connecting. [The replicas' clocks](bug-skewed-late-opening-supersedes-successor.md) correct a backward step.

## Test

`library/suspended_client_supersedes_successor`. A shim stops the monotonic clock; no real host was suspended.
