# A burst of many clients collapses on a slow uplink (open)

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

The burst of C12, 2 s of data on 10 Mbit/s, took 6.4 to 7.6 s from 200 clients, with 3.3 to 3.8 times the bytes. 100
clients on shared links took 3.9 s.

## Cause

From the code: `CongestionDetector` needs unsent bytes and recent progress, and neither holds while all bytes are in
flight or await a retransmission. Each move then sends the orders again.

## Fix

None attempted yet. To try: count unacknowledged bytes too, and share that evidence among the clients of a poller.

## Tests

`network/burst_collapses_with_many_clients` is expected to fail.
