# With f = 0, isolated replicas each got a raised timeout

Found by the simulator, in seeds 19440, 23582, 24035, 26301 and 28635 of `a057335`.

## How it showed

With seven replicas and lasting link cuts, orders and sessions waited over 5 s.

## Cause

The client takes the report of a witness quorum as proof that the whole cluster is slow. With f = 0 that is one replica,
which may be cut off. The timeout doubled at each such replica, and the 2f early moves were none.

## Fix

The client allows for n − w faulty replicas instead of f: it moves early up to twice that often, and dials further
replicas until more than n − w report a delay. With n = 2f + 1, nothing changes. Applied to `a057335`, all five seeds
pass.

## Options and remainders

Seeds 1 to 1,500 of `a057335`, forced to seven replicas and f = 0, had 17 runs with a wait over 3 s and 6 over 5 s. With
the fix they had 8 and 3. Preferring the replicas that report no delay gave 9 and 3, since an idle isolated replica
reports none.

**Open:** a client dials and tries one replica every 500 ms. If it reaches few of seven, and the leader changes
meanwhile, that can still exceed 5 s.

## Cost

With f below its maximum, a slow cluster causes more moves and links.

## Tests

`ManyReplicasScenario.RaisedTimeoutIsNotSpentAtIsolatedReplicas` fails on `a057335`.
`ManyReplicasScenario.ClientFindsTheConnected*` shows the remainder with 7.5 s, and is expected to fail.
