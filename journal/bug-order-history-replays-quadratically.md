# One `read_order_history` replayed the history several times

Found by an independent tester (a model) who recorded the core under load.

## How it showed

A quiet client read 63 orders that were spread over 1.3 GB of 8,000-byte orders. That took 33 s, and each replica replayed 4.5 GB.

## Cause

A walk through a client's entries goes backwards, so each replay starts as far before its target as the walk has come. The replay's cache
kept all those records, but only the last 32 MiB of payloads, which a `SeriesQuery` needs. Each longer replay advanced the walk by 32 MiB.

## Fix

The cache also retains the payloads of the client whose lookup started the replay. The cache of recent entries already had that mechanism.
The gateway's replay from the replicas uses the same query.

## Cost

Up to 64 MiB more on a replica, until 5 s after the last replay. One pass over the span of the orders remains: the tester's script now replays
1.2 GB, which took 7.8 s on a busy machine. A second tester's three clients, which read back 430 MB of their own orders at 64 KiB per round trip, took up to 28 s, against 46 s.

## Tests

`core/order_history_replays_quadratically` is the tester's script with a 1 MiB cache. It counted 7.8 passes before, and 1.0 after.
`QueryServiceTest.SeriesAmongLargeEntries*` checks the same without processes.
