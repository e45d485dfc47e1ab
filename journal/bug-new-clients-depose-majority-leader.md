# With f = 0, passing clients made an isolated follower depose the leader

Found by an independent tester (a model) of [an earlier fix](bug-isolated-leader-with-one-client.md).

## How it showed

A follower was cut from the other replicas, and one new client started each second. Leaders changed repeatedly, although
every client could move.

## Cause

Any submission counted as a waiting client once the oldest bundle was 1.5 s old, even if that bundle belonged to a
client that had left.

## Fix

`ClientWaitMeter` times each client, and starts again when the log gets an entry of that client through any ingress.

## Cost

24 bytes per client and replica.

## Tests

The regression test `replicas/new_clients_depose_majority_leader`.
