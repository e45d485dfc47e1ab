# A long round trip protected a leader that delays orders

Found by an independent tester (a model) of [the fix for slow networks](bug-e12-lossy-network.md), which caused it.

## How it showed

On a fast network with a round trip of 20 ms, a liar delayed a light load by 240 ms and stayed for over 5 s.

## Cause

TCP needs several round trips for a padded ping, so followers took the network for a slow one. They then excused a queue
although the log carried almost nothing.

## Fix

That allowance counts only as far as bytes were really decided during the wait. In one run each, the liar stayed for 6.2
s before and 2.6 s after.
The tester's final script has a round trip of 30 ms, at which the liar had stayed for all 20 s. It now stays for 2.9 s.

## Cost

A liar that pads the log can still use the allowance, as in [E23](bug-e23-leader-delays-clients.md).

## Tests

`replicas/round_trip_protects_slow_leader`.
