# `backup --offline` silently skipped its check of old copies

Found by an independent tester (a model).

**Symptom.** On a host without a key, the backup had 100 of 200 acknowledged orders, with exit code 0 and no warning, while all nodes ran.

**Cause.** [The check](bug-offline-backup-of-stale-copies.md) dropped the error of loading the key.

**Fix.** Whenever no node was compared, for lack of a key or of an answer, `backup` warns with the cause. It does not refuse: a backup of a stopped
cluster must work, and needs no key. An open port was rejected as evidence, because it shows neither whose node listens nor how long its history is.

**Cost.** Every offline backup of a stopped cluster prints the warning.

**Tests.** `history/keyless_offline_backup_of_stale_copies`.
