# A client spent its raised timeout when its ingress and its standby were both silent

Found by an independent tester (a model) of network faults.

## How it showed

A slow period raised the clients' timeouts to 8 s or more, and idle clients kept them. Two replicas then lost their memory nodes, or hung.
Some orders waited 8 to 27 s. The first variant was a regression of [the fix for isolated replicas](bug-isolated-replicas-answer-surveys.md),
which made such replicas silent; the second was older.

## Cause

A client dialed further replicas for its delay survey only if some replica had replied. With both of its links silent, it had no evidence
against its ingress and sought none.

## Fix

A survey without any reply also makes the client dial, until it has n − w + 1 links. One of those leads to a working replica, whose reply
starts the existing early move. The longest wait fell from 8.1 s to 2.5 s, and is 2.5 s with hung replicas too (one run each).

## Cost

In an outage or an overload that silences all replicas, a waiting client with a raised timeout holds n − w + 1 links instead of two.
An idle client still keeps its raised timeout.

## A second cause

The test later failed in 1 of 9 runs, and in 4 of 6 with 100 clients, with waits of 5 to 6 s. A trace of each check showed that the slow period had
also used three or four of a client's four early moves. Only an expired timeout renewed them, so the client then spent 4 s at the second silent replica.
They are now also renewed when the last pending request completes. Renewing them at every completion would let false replies move a busy client at each check.

## Test

`network/silent_standby_holds_raised_timeout` failed before the fix. `--hang` selects the second variant.
`RaisedTimeoutScenario.EarlyMovesOfEarlierOrdersDoNotLimitThoseOfTheNext` fails without the second fix.
