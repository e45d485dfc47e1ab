Superseded by [lost-or-expired-history.md](lost-or-expired-history.md) where this entry leaves a case open.

# In generation 0, `accept-loss` ignored the loss of old history

Found by an independent tester (a model) of the operator's tools.

## How it showed

Three disks were replaced in turn and still mirrored when the two complete disks were lost. `accept-loss` called the majority intact, all
nodes stayed `mirroring`, and `tail` timed out instead of naming the lost range.

## Cause

`GenerationChange::has_lost_batch` assumed that only a new generation can have fewer than a majority of copies of a batch, and returned
false in generation 0.

## Failed attempt

Commit 4a9aa98 looked for a lost batch in generation 0 too, unless an active node had finished its rejoin. An independent tester (a model)
found two faults in it, and it was reverted:

- A regression, [which ended an intact generation](bug-expired-gap-starts-generation.md) after a power cut. That is worse than this bug,
  which needs the loss of every copy of a batch.
- A variant that it missed, `absent_node_hides_first_generation_gap`. A node that mirrors after an absence and a process restart does not
  rejoin, so it counted as complete whatever gaps it had.

The bug is open. A fix needs the node's real gaps in generation 0, and must tell an expired gap from a lost one.

## Test

`restore/accept_loss_ignores_first_generation_gap` is expected to fail. The variant has the same cause after the revert, and no test of its own.
