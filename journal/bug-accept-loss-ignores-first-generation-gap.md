# In generation 0, `accept-loss` ignored the loss of old history

Found by an independent tester (a model) of the operator's tools.

## How it showed

Three disks were replaced in turn and still mirrored when the two complete disks were lost. `accept-loss` called the majority intact, all
nodes stayed `mirroring`, and `tail` timed out instead of naming the lost range.

## Cause

`GenerationChange::has_lost_batch` assumed that only a new generation can have fewer than a majority of copies of a batch, and returned
false in generation 0.

## Fix

The command looks for a lost batch in generation 0 too, unless an active node has finished its rejoin, which needs the whole history.

## Cost

While every reachable node of generation 0 rejoins, the command reads the retained history before it reports that nothing was changed.

## Test

`restore/accept_loss_ignores_first_generation_gap` failed before.
