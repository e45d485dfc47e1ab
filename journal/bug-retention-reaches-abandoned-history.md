# `set-retention` treated an abandoned history as the current one

Found by an independent tester (a model) of the operator's tools, in two forms. A review had suspected the first.

**Symptom.** After `accept-loss`, two nodes returned with abandoned orders and stayed `sealed`.

1. `set-retention` deleted 5,113 of their 10,000 abandoned orders, and printed slots that the current generation did not have.
2. A rule that removed 9,397 of 11,500 current slots needed no `--force`, because the guard used the sealed nodes' last checkpoint.

**Cause.** The command addressed every reachable node, whatever its generation.

**Fix.** It treats a node as unreachable if the newest generation does not share that node's checkpoint, and says to move its directory away.
Omitting all nodes of older generations was rejected by argument: before `accept-loss`, empty or restored nodes complete the majority
that frees the survivors' full disks. `restore/retention_counts_empty_nodes` guards that.

**Cost.** After a restore, one more query, and one for each node of an older generation.

**Tests.** `restore/retention_deletes_abandoned_orders` and `restore/sealed_node_skips_force_guard` failed before.
