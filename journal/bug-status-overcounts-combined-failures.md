# `status` tolerated failures that together stop trading

Found by an independent tester (a model) of the operator's tools.

**Symptom.** With replica 4 cut from memory node 4, `status` tolerated two replicas and two memory nodes. After nodes 0 and 1 of both roles had
stopped, no order committed in 20 s.

**Cause.** Each count assumes that no node of the other role fails.

**Fix.** `status` takes the lowest count of memory nodes over all tolerated sets of failed replicas. It now prints two and one here.
A replica's `tolerable_failures` metric still counts only that replica's own links.

**Test.** `admin/status_overcounts_combined_failures`. It failed before the fix.
