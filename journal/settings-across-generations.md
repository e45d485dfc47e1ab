# The operator's settings travel with the generation

## Problem

Five scripts of independent testers (models) lost or kept history because a setting stayed behind: a promotion dropped the archive's
hold, a restore dropped it too, a repeated `promote` reinstated a shorter rule or dropped the rule, and a released hold stayed.
`promote` read the rule from the old nodes' *metrics*, after the new site had started, and sent it as a fresh `set-retention`.
Nothing carried the holds or the access list.

## Decision

`history::OperatorSettings` merges `cluster.toml`, `operator-log` and what the nodes store, and places the result on the sealed
nodes before `EnterGeneration`. The highest number of each setting wins. The holds come first, and the rule last.

The rule is known only if an intact, sealed majority of the old site answers, none of its nodes has an unconfirmed rule, and one
has the highest confirmation number that any node or the log knows. Otherwise the new site keeps all history, and the command says so.

## Options

| Option | Why not |
|---|---|
| Record the rule in `operator-log` before the seal, and apply it from there | The standby's copy of the operator's directory can be stale, and a stale shorter rule deletes history. The record is also unnecessary: once the rule is placed before the entry, the new nodes hold it, and a repetition after the entry has nothing left to do. A kill between the seal and the entry, followed by the loss of the old site, ends in "keeps all history" |
| Let `accept-loss` reinstate the rule too | With all disks restored, only the log could name it, with the same risk. An age rule would also delete at once the old history that an operator has restored on purpose. `accept-loss` keeps what the survivors store, and lifts a rule that the log shows as replaced |
| A new stored record for the settings | A store keeps format 7 until `finalize-upgrade`, so it would protect nobody by default. The existing commands place everything; `SetArchiveHold` only gains its position on links of format 8 |
| Place each hold from batch 0 | The mirror then loses the evidence that its archive was not empty, and a released hold returns with the mirror's next report |

## Cost

While no site trades, a promotion makes two more round trips, and one synced write for each hold, the access list and the rule.
Old memory nodes that still run 0.4.0 do not state their rule, so a promotion from a majority of them keeps all history and says so.
At first one such node was enough for that. An independent tester (a model) found it with `mixed_promotion_drops_retention_rule`, which needs the programs of 0.4.0 and is not in the suite.
