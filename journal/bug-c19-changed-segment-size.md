# C19: a changed `segment_bytes` stopped trading

Found by an independent tester (a model) of the network. After small segments and batches were reset to the
defaults, every node refused each large batch.

**Cause.** `max_batch_bytes` was checked against the cluster file, but a store keeps the segment size of its
first start.

**Fix.** A starting node validates the cluster file with the size of its store, and names both remedies. That
covers restored backups too.

**Cost.** None.

**Tests.** `network/changed_segment_bytes_stalls_trading`.
