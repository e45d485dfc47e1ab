# Readers kept a trader from opening its session

Found by an independent tester (a model) who tried to break the fixes of sessions and reads. With 300 read-only clients of its
identifier, a trader with a round trip of 80 ms opened no session within 12 s. This was a remainder of D8.

## Cause

Each new link evicted the client's oldest one that carried no session, and evicted readers redialled. The trader's link needs two
round trips to carry a session, and was evicted after four further connections.

## Fix

A link beyond the limit is pending until its first frame, or for 1 s. It neither evicts nor is evicted meanwhile. From then on, a link
that has sent a query of the session class outranks those of readers. That rank alone would leave the first round trip unprotected.
The first order now takes 0.4 to 0.5 s.

## Cost

A replica holds up to 512 more links, none of which has made a request. Readers can still evict a trader's standby link.

## Tests

`library/readers_block_trader_opening`, `IngressTest.ReadersEvictNoLinkBeforeItsOpening` and `ClientTableTest.PendingLinksAreBounded`.
