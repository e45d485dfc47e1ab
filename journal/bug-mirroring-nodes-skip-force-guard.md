# `set-retention` skipped its `--force` guard beside mirroring nodes

Found by an independent tester (a model) of the operator's tools.

## How it showed

After `accept-loss`, three nodes still mirrored and the two complete nodes were down. `set-retention --max-age 3600` printed "removes no
slot now". When the two returned, 9,967 of 10,500 slots were deleted.

## Cause

The command took its estimate from any majority. A mirroring node's index has one interval for the missing range, so its estimate omits
that range. So does the estimate of an empty node.

## Fix

Memory nodes report the gauge `history_gaps`. Unless a reachable node has no gap, and has a checkpoint or votes, a rule with a limit needs
`--force`, and the message says that it may remove most of the history.

## Cost

In that state a harmless limit needs `--force` too. A node of an earlier release lacks the gauge and counts as having no gap.

## Test

`restore/mirroring_nodes_skip_force_guard` failed before.
