# A test restore made the production disks old

Found by an independent tester (a model) of the operator's tools. After a copy of the cluster had run on the
same hosts, all five nodes waited at their next start.

**Cause.** The runtime directory depends only on the cluster and the node, so both copies wrote one mark.

**Fix.** A node refuses a runtime directory whose owner holds data of the same node and key at another
address. A mark for each cluster directory was rejected, because a stale copy of a directory would then no
longer be found old.

**Cost.** A test restore on the same host needs its own `runtime_directory`.

**Tests.** `storage/restore_drill_invalidates_marks`.
