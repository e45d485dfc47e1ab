# Telling lost history from expired history

## The problem

`accept-loss` gave two wrong reports.

| Report | Test, which failed at `308cd93` |
|---|---|
| In generation 0 it called the nodes intact although no node held the old history. They mirrored for ever | `restore/accept_loss_ignores_first_generation_gap` |
| It listed the slots that the retention rule had removed as lacking | `restore/expired_slots_reported_as_lost` |

Both come from one confusion: the command could not tell a batch that retention removed from one that is lost.

## Why the first attempt failed

Commit 4a9aa98 ran the search for a lost batch in generation 0, and `c182f61` reverted it.

- It took a node for complete unless it was rejoining. A node that was only absent has gaps too, and does not rejoin.
- It took a batch for expired only if a majority said so. A node that retention passed while it was down calls that batch missing until its mirror
  reaches it, so the command [ended an intact generation](bug-expired-gap-starts-generation.md).

## Decision

There is one search, for every generation.

| Question | Rule | Reason |
|---|---|---|
| Where does it start? | After the checkpoint of the most advanced voting node that has no gap | Nodes now report their real gaps in generation 0 too. The old rule skipped the search if any node had no gap, even one with an old checkpoint |
| Where does it end? | At the newest checkpoint of an *earlier* set of views | On a running cluster, one set of views can show a new checkpoint on one node and not yet its batches on the others |
| Is a batch expired? | A majority has removed it, or one voting node has whose rule keeps nothing older | The mirror gives a batch up by the same rule. So the command starts a generation when the nodes would otherwise wait for ever |
| Is a batch held? | Also if it is in the untrimmed log of a node that is not sealed | That node indexes it at its next trim |

Trusting any one node that answers "out of retention" was rejected. A node that was restored from a partial backup answers the same.

A generation still lists the expired prefix among its lost ranges, because that is what tells an empty node not to mirror it. Only the report
differs: it stores the last slot that retention removed, and prints that apart from the loss. A backup now records that its history starts at a retention limit, so the
report is also true after a restore. Backups of earlier releases, and those with `--from`, do not; the report then lists all earlier slots as lacking, which they are.

## Tests

`HistoryGapScenario` has the two cases that defeated the first attempt, and gaps that the nodes can fill from each other. `restore/expired_gap_starts_generation` still passes.

The scenario with absent nodes first failed in its setup: the last erased node never rejoined. The first guess was that its own mirror's held reply blocked
the statuses. In fact the simulator delivers the end of a link after its held frames, so the peers never saw the old process go. The test releases them.
