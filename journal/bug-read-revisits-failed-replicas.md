# A read revisited replicas that had failed it

Found by the simulator, in seed 2963.

## How it showed

With seven replicas and f = 0, six accepted clients but could not answer. A read waited 5.6 s, and changed its ingress
11 times.

## Cause

`ReadRouter` took the next linked replica by identifier. It jumped to a new link only if that came up while the read was
at a failed replica. A link that the session had dialed at another time was reached only after every failed replica
before it, at 500 ms each.

## Fix

The router takes a linked replica that has not failed the read, if there is one. The session's own choice already moves
failed replicas to the end of its order.

## Cost

None.

## Tests

`ManyReplicasScenario.ReadTriesEachIsolatedReplicaOnce` had up to 10 changes and waits over 5 s before. A first version
with one client passed without the fix, because the order of dials depends on the client's identifier. The read of seed
2963 now waits 2.5 s.
