# A burst of many clients collapsed on a slow uplink

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

The burst of C12, 2 s of data on 10 Mbit/s, took 5.5 to 7.6 s from 200 clients, with 2.8 to 3.8 times the bytes. 100
clients on shared links took 3.9 s.

## Cause

Each client's 12 KB fit TCP's initial window, so the socket had no unsent bytes, and the uplink's queue dropped most windows whole.
The client saw no congestion. It retransmitted on the same stream, moved after 500 ms, and sent the orders again.

## Fix

Bytes in flight now count as unsent while TCP repairs a loss, or once more than a segment has been unacknowledged for two
minimal round trips. A link in backoff delivers nothing, like one to a dead host. So its progress now includes what the
process's other congested links deliver to the same replica.

| Variant, on a busy machine | Runs | Seconds | Bytes, relative to the orders |
|---|---|---|---|
| Before | 3 | 5.5 to 5.9 | 2.8 to 3.0 |
| All unacknowledged bytes count | 3 | 4.4 to 4.8 | 2.2 to 2.4 |
| They also postpone the timeout without progress; a dead host would cost 1.5 s | 3 | 2.6 to 3.5 | 1.3 to 1.5 |
| Overdue bytes count, and a `Poller` shares the progress | 9 | 3.0 to 4.8 | 1.4 to 2.4 |
| **The process shares it** | 12 | 2.4 to 4.0 | 1.2 to 1.8 |
| Each reply also takes a sample | 14 | 2.2 to 3.5 | 1.1 to 1.7 |

**Wrong guess:** that the test's clients share a `Poller`. Each Python client has its own.

## Cost

A client with unsent output can now wait three timeouts instead of one while only other links to its ingress deliver. Clients in
separate processes share nothing, so the fourth row applies to them.

## Tests

`network/burst_collapses_with_many_clients` failed before, with 7.2 s. `SendProgressTest.*` and `SendProgressAggregatorTest.*` cover the two parts.
