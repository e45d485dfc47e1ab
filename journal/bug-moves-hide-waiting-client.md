# With f = 0, committed moves hid a waiting client

Found by the simulator, in seeds 25423 and 33546 of `a057335`.

## How it showed

A client reached two replicas. One was cut from the leader, and the other from the memory majority. Its order was never
acknowledged.

## Cause

The second replica committed its moves, but could answer no query. Each move restarted the first replica's
`ClientWaitMeter`, so that never asked for the leadership. [An earlier fix](bug-new-clients-depose-majority-leader.md)
had introduced the meter.

## Fix

Only an opening or an order restarts the meter. Applied to `a057335`, the seeds wait 2.6 and 2.7 s.

## Cost

8 more bytes per client and replica.

## Tests

`FewReplicasScenario.ClientWhoseMovesAloneCommitGetsAnotherLeader` fails on `a057335`. Two versions with five replicas
passed without the fix.
