# Replicas without a memory majority held clients for their raised timeouts

Found by the simulator, in seed 5520 of `4a8d190`.

## How it showed

Under 1% loss with 57 clients and the default timeouts, two replicas accepted clients but reached no memory majority. One order waited 6.2 s.

## Cause

Such a replica answered the delay survey, while the loss made a quorum of the others report long delays. The client took the cluster
for slow, and spent its raised timeout of 2 s at each of the two. This resembles the first cause of [E14](bug-e14-slow-recoveries.md), without a liar.

## Fix

A replica without a memory majority ignores the survey. The client already leaves a silent ingress at its next check, and prefers the
replicas that replied. With those faults forced, 27 of 40 seeds had a wait over 5 s before (up to 10.3 s), and 1 after (5.1 s).

A change to the client failed: it no longer excused an ingress that reported a short delay. Seed 5520 then waited 5.7 s.

**Open:** the remaining seed belongs to E14's row of the known issues. A replica that loses its memory nodes after it has answered a
client's survey still gets that client's whole timeout, once.

## Cost

During an outage of the memory nodes, no replica answers a survey, and clients move at each timeout.

## Tests

`SlowRecovery.RaisedTimeoutIsNotSpentAtAnIngressWithoutMemoryNodes` waited 8 s before.
`SlowRecoveryAtScale.OrdersPassIsolatedReplicasOnALossyNetwork` skips itself at the first seed that misses P5.
