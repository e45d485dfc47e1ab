# Running replicas made the survivors discard their logs

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Two nodes stopped with 50,000 orders, and the other three disks were lost a second later. After the runbook, no order
was readable. With the replicas stopped first, all were.

**Cause.** The replicas sent the survivors a checkpoint that lay a few heartbeats beyond their logs. A node installed it, retired its
log and relied on its peers for the batches, but no peer had them.

**Fix.** A node defers a trim across a gap until it sees a voting majority with working disks. The mirror still fetches the checkpoint
from a peer that has it. A half-full window overrides the rule, so a node that only the replicas reach keeps taking writes.
`accept-loss` ignores the logs that follow a lost batch.

The first attempt checked only the log of the checkpoint's epoch, and the test still failed: the leader had sent the survivors that whole
log. The check now follows the anchors back to the node's own checkpoint.

The deferral at first had no limit on the number of logs: `DeletionScenario.NodeAtItsLimitOfRetiredLogsEvictsNoDecidedBatch` failed, and
its node collected 427 where the limit is 320. Half of `kMaxUntrimmedRounds` untrimmed logs now override the rule too.

**Cost.** The history ends where the survivors' logs do, as it would without running replicas. Later orders that only the replicas'
checkpoint counted get new slots. `HistoryTest.SurvivorsAssembleAHistoryThatNoneOfThemHoldsWhole` now stops its third node after the trim.

**Not fixed.** A survivor that installed such a checkpoint before the loss, and had not yet mirrored the gap, still serves nothing from that
interval. If no other disk holds it, the report names it as lost; [the history before it is kept](bug-lost-slot-hides-earlier-history.md). See [full survivors](bug-full-survivors-hide-restored-history.md).

**Tests.** `restore/running_replicas_trim_survivors` and `GenerationScenario.SurvivorsThatReturnAfterTheLossKeepTheirLogs`.

The remainder is [a bug of its own](bug-unmirrored-survivors-lose-orders.md).
