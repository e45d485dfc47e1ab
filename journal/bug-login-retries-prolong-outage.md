# Retried logins prolonged a long outage

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

While three disks were full, the gateway rejected each login after 5 s, and the members logged in again. After the
repair, the replicas first worked through the openings of all rejected logins.
With 2,000 members and an outage of 8 minutes, the last traded 11 to 12 s after the repair; with the fix, after 3.5 s in one
run on a busy machine.

## Cause

[A move replaced its predecessor](bug-long-outage-queues-stale-moves.md) in the ingress's queue only if both came over
one link. Each login has a new link, and each opening costs every learner a signature check.

## Fix

The end of a link also removes its queued move. A client that still runs sends another on its next link.

## Options and remainders

Only the last entry of a client's queue is removed. A move stays if another live link of that client has queued one
behind it.

## Cost

None measured.

## Tests

`IngressTest.QueuedOpeningEndsWithItsLink`, and `gateway/login_retries_prolong_outage`. The original script needs an
outage of 8 minutes, so that test measures the queues instead: with 200 members they grew by 883,782 bytes in 20 s at
`1f4fde6`, and do not grow now.
