# `backup --offline` copied old directories while the nodes ran

Found by an independent tester (a model).

**Symptom.** The backup had 100 of 200 acknowledged orders, with exit code 0 and no warning.

**Cause.** `--offline` is the operator's statement that the directories are current, and nothing checked it.

**Fix.** `backup` asks the nodes of `cluster.toml`, and fails if they prove a later generation or more decided batches. `--allow-incomplete`
overrides that. Their undecided batches do not count: a running minority can collect some after its peers' disks were copied.
Every offline backup prints its last slot and time.

If no node answers, old copies and current ones are the same bytes to the command. The printed time is then the only evidence.

**Cost.** An offline backup waits up to 10 s for hosts that drop packets.

**Tests.** `history/offline_backup_of_stale_copies`.
