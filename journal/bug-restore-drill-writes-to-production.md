# A restore drill committed its order in production

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A drill directory with its own ports was reused after production had re-keyed its memory nodes. The drill's test order
appeared in production's log.

**Cause.** A backup holds the node replacements, and each carries an address. They were newer than the drill's `cluster.toml`, so its
processes followed them to production.

**Fix.** `restore` refuses a source with a replacement that `cluster.toml` lacks, unless the address is the same.

**Cost.** `restore` recovers the source in RAM first, and needs the current `cluster.toml` after a change of host.

**Test.** `restore/restore_drill_writes_to_production`. It accepts this refusal, which the tester's report named as correct.
