# E5: gaps in the operator's log

Found by reviews.

## An unsynced directory

`write_file` created `operator-log/` and `pending/keys/` without syncing their parents, so a power cut could lose a first revocation.
It now syncs the parent of each new directory. `FilesTest.WriteFileSyncsTheEntryOfEachNewDirectory` records the calls to `fsync`, and
failed before. No power cut was run.

## Replay of unlogged changes

**Symptom.** An abandoned history had the changes 1 and 2, which the log lacked. The new generation's start took number 1, and the
replicas then applied change 2 again. A liar could so restore a key and omit its revocation.

**Cause.** The generation consumed only the numbers that the operator knew.

**Fix.** The start of a generation has the number 1,000 times the generation, which exceeds unknown numbers as its first term exceeds
unknown terms. It may skip numbers only in an operator batch of that term or a later one. No stored history has such a change,
so all replay as before. Signing the generation into each change was rejected by argument: it changes the format of entries,
checkpoints and the memory nodes' control state.

**Cost.** `registry_number` is about 1.8 × 10¹² after `accept-loss`. A generation that 0.2.0 started keeps its low numbers until the next one.

**Tests.** In `RegistryRecoveryScenario`: `UnloggedChangeOfAnAbandonedHistoryCannotBeReplayed` and
`RevocationSurvivesWithoutTheRecordsOfItsGeneration`.
