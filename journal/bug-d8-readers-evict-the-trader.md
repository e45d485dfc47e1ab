# D8: read-only clients evicted the trader's links

An independent tester (a model) of the library found it. With 40 read-only clients of its identifier, a trader was stalled for half of the time.

A replica allows four links per client, and closed the oldest, which was the trader's. It now spares links on which the latest session has
moved, as long as there is another. Readers can still evict the trader's standby link, which adds a handshake to its next failover.

**Cost.** Not measured. Readers could still [block an opening](bug-readers-block-trader-opening.md) until a later fix.

Tests: `ClientTableTest.ExcessLinkSparesThatOfTheOpenSession` and the regression test `library/read_only_clients_stall_trader`.
