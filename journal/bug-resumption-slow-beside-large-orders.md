# Quiet clients resumed slowly beside large orders

Found by an independent tester (a model) who recorded clients' requests. After other clients had submitted 45,000 orders/s of 1,280 bytes,
the last of 200 resumptions took 10.0 and 17.3 s, with about 68 replays per replica.

## Cause

A replica copied a client's last orders when their record left the cache. Large orders had evicted the payload by then.

## Fix

It copies them when the payload or the record leaves, whichever is first.

In one run of the tester's script, the resumptions then took 1.9 s. The busy machine carried only half of the load. Two replicas needed no
replay, and three needed 9 to 15; we did not check whether those had skipped to a checkpoint, which discards the copies.

## Cost

One more copy of a payload that is evicted while it is its client's last.

## Test

`RecentEntriesTest.LastOrderOutlivesTheLargeOrdersOfAnotherClient` fails without the fix. The script writes 15 GB, so it is not among the tests.
