# C14: a failed `replace-replica` was half applied later

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** The command failed while three memory nodes were down. After the outage the log replaced the key, but `status` still tolerated two replica failures.
Two failures then halted trading.

**Cause.** The change waited in a bundle, which nobody can withdraw, and a replica did not report that the log had replaced its key.

**Fix.** No registry change is sent without a reachable memory majority. An outage or an interruption can still come after that check. The error then says
that the change can still apply, and a repetition completes it. Until then the replica has the state `replaced`, answers 503, and counts as a failure on every node.

**Not chosen.** Replicas could forward the change to the memory nodes. The replica would still be lost until the operator starts its successor.

**Cost.** None measured.

**Tests.** `admin/failed_replacement_half_applied`, `admin/interrupted_admin_commands`, `HealthTest.ReplicaWhoseKeyTheLogHasReplacedDoesNotCount`.
