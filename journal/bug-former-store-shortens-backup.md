# A former store made `backup` omit acknowledged orders without a warning

Found by a review (a model), and reproduced on real processes.

**Symptom.** memory-0 had moved to another host, and 100 of 200 orders were acknowledged by memory nodes 0 to 2 only. `backup` exited 0
without a warning and held 100 orders, in two cases:

1. Nodes 1, 3 and 4, an intact majority, ran. The cluster directory still held the former store of memory-0.
2. memory-0 ran with its former store beside nodes 3 and 4, and its links to them were cut.

**Cause.** `backup` ends at the shortest history that any majority proves, to omit undecided orders. That choice counted a directory which
the test for completeness did not. In the second case, the operator's watch shows an unconfirmed store as voting.

**Fix.** If a majority of current stores exists, only such majorities can shorten the history. A running node counts as current only if its
summary, which shows an unconfirmed store as waiting, says so. The store is still read. `inspect` and `record-registry` share that test.

**Cost.** One more request to each node. While restarted nodes have not yet heard their peers, `backup` and `inspect` warn.
With `--offline`, every directory still counts as current.

**Tests.** `restore/former_store_shortens_backup` and `restore/backup_counts_unconfirmed_store` failed before.
