# A new cluster does not start while a memory node is cut off

Found by the simulator, in seed 372 of `5248af1`.

## How it showed

Faults kept seven memory nodes from meeting, and lasting link cuts followed. No session ever opened.

## Cause

This is the cost of [the fix of a loss](bug-e8-stale-disks-vote.md). A majority of newly formatted nodes can be one
reformatted node and those that never ran, so a first start needs all.

## Fix

None is possible, so this is a limit, which `docs/internals/memory-nodes.md` states under "Restarts". The simulator still reports such seeds.

No rule starts with a node missing and keeps that protection. Take any set S of nodes that omits node x, and two runs:

1. The cluster is new, and only S is connected.
2. The cluster has acknowledged orders, which x holds. The nodes of S then get their formatted directories again, as when the bundles
   are deployed to new disks, and x is cut off.

A formatted directory is a copy of what `init` wrote, and restarted replicas and clients store nothing. So S has the same disks and
receives the same messages in both runs. If it votes in the first, it assigns acknowledged slots again in the second, although an
intact copy exists. Today it waits in both. `RejoinTest.FormattedMajorityWaitsForTheOtherNodes` requires that for four of five nodes.

A first start with four of five nodes would pass the test below. But two such starts share only three nodes, so three reformatted nodes
and the one that never ran would replace the log. A cluster with two nodes down would still wait.

## Tests

`NewClusterScenario.WaitsUntilEveryMemoryNodeHasAnswered` requires the wait, and service within 5 s of its end.

Seed 3472 of `bbb220f` is probably the same bug. A node crashes before its first start is durable, and returns formatted. Under lasting link cuts it keeps waiting,
and no session opens. This is from the seed's log; it was not reduced to a scenario.

## A power cut in the first start

Seeds 5942 and 5944 of `45b90f5f`, the only failures among seeds 201 to 6,000, cut the power 3 and 13 ms after the first start. Three disks had stored it, and two were still formatted.
No session opened. The nodes cannot tell this from a power cut in which two disks of a trading cluster were replaced. Three disks then need `vote-from-disk`, because one
could be rolled back. The simulated operator does not run it in this case, so the simulator reports such seeds.

`NewClusterScenario.PowerCutInTheFirstStart*` tries each number of stored disks. Only three need the command, and service follows it within 5 s.

On later commits, three of seeds 6,001 to 12,000 failed in the same way, with three of five, three of four and four of seven disks. That is about one seed in 2,400.
