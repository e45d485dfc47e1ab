# A4: a partial backup hid the survivors' older history

Found by an independent tester (a model) of backup and restore.

**Symptom.** Three nodes were restored from `backup --from`. All five became `healthy`, but slots 1 to 7,333 stayed on the two
survivors, and were lost with them.

**Cause.** A restored node took the start of its backup for the result of retention. It extended its history only to an origin that
three peers held.

**Fix.** The rule of A8: a node mirrors the older history of any one peer, as far as its retention rule keeps it. `accept-loss`
needed no change.

**Cost.** A node that is restored from a partial backup mirrors everything that a survivor retains.

**Tests.** `restore/partial_backup_hides_history`, and `RestoreMixScenario`, which stops the survivors once all nodes are healthy.
Three of 100 of its seeds failed in this way before the fix.
