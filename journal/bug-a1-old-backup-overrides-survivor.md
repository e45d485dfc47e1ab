# A1: an old backup shortened the survivor's history

Found by an independent tester (a model) of backup and restore.

**Symptom.** Four nodes were restored from an old backup, and the survivor had one damaged range. `accept-loss` kept about
5,200 of 32,000 slots. With four empty nodes it kept all.

**Cause.** The replay started at the newest checkpoint of a node that reported a complete history, which was the backup,
and ended at the first unreadable batch. A lagging node had the same effect, and a simulator test expected it.

**Fix.** `SurvivingHistory` separates two questions. The end of the history comes from the newest readable checkpoint of any
node. Its start comes from a backward walk that hashes each interval. The walk also uses untrimmed logs, and the shared prefix
of nodes that cannot enter the generation. No mirror can fetch those, so the copy then starts at that interval. It is
streamed; before, every batch after the base was held in RAM.

Always installing the newest checkpoint was rejected by argument: it trims a backup's log, which can hold the only copy of a batch.

If the newest checkpoint can be neither read nor rebuilt, the command fails until the operator passes `--skip-unreadable-data`.

**Cost.** A node that takes a long copy stores it as one interval, so reads in it replay from its start. See also
[A11](bug-a11-damaged-survivor.md).

**Tests.** `restore/old_backup_overrides_survivor`, the seeded `RestoreMixScenario`, and in `GenerationScenario`: `LaggingNodeDoesNotEndTheHistoryAtALostBatch`,
which replaces the test that expected the loss, `SharedHistoryOnANodeThatCannotEnterTheGenerationIsCopied` and
`CheckpointThatCannotBeRebuiltIsGivenUpOnlyOnRequest`.
