# On full disks, `set-retention` removed more than it printed

Found by an independent tester (a model) of the operator's tools.

**Symptom.** The command printed slots 1 to 3,121, and the nodes removed 1 to 3,253.

**Cause.** A full disk also expires its newest interval if that exceeds the rule. The estimate omits this step.

**Fix.** The estimate of a full node includes that step.

**Test.** `storage/full_disk_removes_unreported_slots`. It failed before the fix.
