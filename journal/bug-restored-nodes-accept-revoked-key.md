# Restored nodes admitted revoked and replaced keys

Found by an independent tester (a model). A reviewer (a model) suspected the omitted replacements and the ignored error.

**Symptom.** Until replicas ran, `export` with a revoked key read 100 orders from restored nodes.

**Cause.** `restore` wrote no access list. It took the nodes' replacements from the input's last checkpoint only, and ignored any failure to read that.

**Fix.** `read_restored_keys` replays the input from its newest intact checkpoint to its end, whatever point is restored, and adds the access list of
`operator-log`. A failed read fails the command. Damage only warns, because it can be the reason for going back. The log's replacements are left to
`accept-loss`, which refuses those that would point a rehearsal at production.

**Cost.** One more replay of at most a checkpoint interval.

**Tests.** `history/restored_nodes_accept_revoked_key` and `history/restore_checks_keys`.
