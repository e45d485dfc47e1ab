# One failed disk made `set-retention` fail although it deleted history

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one `disk_failed` node, the command exited 1 after 40 s. The rule was in effect.

**Cause.** Its confirmation required every reachable node, and a node confirms only what it has stored.

**Fix.** It requires the reachable nodes without a disk fault, and at least a majority. The others adopt the rule from their peers,
as a stopped node does.

**Cost.** None measured. The command took 2 s in the same test.

**Test.** `admin/failed_disk_fails_set_retention`.
