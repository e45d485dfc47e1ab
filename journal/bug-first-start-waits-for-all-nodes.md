# A new cluster does not start while a memory node is cut off

Found by the simulator, in seed 372 of `5248af1`.

## How it showed

Faults kept seven memory nodes from meeting, and lasting link cuts followed. No session ever opened.

## Cause

This is the cost of [the fix of a loss](bug-e8-stale-disks-vote.md). A majority of newly formatted nodes can be one
reformatted node and those that never ran, so a first start needs all.

## Fix

**Open.** The fix stays, because the loss was worse. The simulator still reports such seeds.

## Tests

`NewClusterScenario.TradesWhileOneMemoryNodeIsCutOff` is expected to fail.
