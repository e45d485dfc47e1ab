# Orders wait 6 s behind two hung replicas if all hosts are 140 ms apart

Found by an independent tester (a model) of the core.

## How it showed

With two memory nodes down, the leader and a follower hung. Orders waited 5.9 to 6.9 s, and 6.4 s on `a057335`.

## Cause

Partly known. The term changes after 2.1 s, and commits about 2 s later. The clients' moves probably take the rest.

## Fix

**Open.** No fix was attempted.

## Tests

`network/distant_nodes_hung_replicas` is expected to fail.
