# D1: `status` counted partitioned nodes

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** With two nodes cut off from the others but not from the operator, `status` tolerated two more failures. The documented rolling restart then halted trading.

**Cause.** The count used each node's state, which says nothing about its links.

**Fix.** A node counts only while it is committing, and its row says when it is not. `transfer-leadership` without `--to` skips such replicas.

**Cost.** A cluster that is not committing shows 0 tolerable failures of both kinds.

**Test.** `admin/status_counts_partitioned_nodes`.
