# A12: no backup while the last node was down or restarted

**Found by** an independent tester (a model) of backup and restore.

**How it showed.** Under load, every `backup` failed while memory-4 was down or if it restarted. `inspect` failed on a healthy cluster after a restore.

**Cause.** A read that failed on all nodes returned the last node's error, and `backup` chose its retry from that code. A failed link was never opened
again. The unused directories that `init` formats on the operator's machine counted as nodes. `inspect` had the cause of
[A3](bug-a3-backup-with-stale-node.md).

**Fix.** The error combines those of all nodes and names each. After any failed read other than a removal, `backup` takes a new snapshot, with new
links, and continues at its last batch. It gives up after three snapshots without progress. A formatted directory counts as empty.
The commands prefer the operator's key, since a sealed node serves no other.

**Cost.** A backup that cannot succeed takes up to three more snapshots.

**Tests.** `restore/backup_fails_with_node_down`, `restore/backup_fails_on_node_restart`, `restore/inspect_fails_after_restore`.
