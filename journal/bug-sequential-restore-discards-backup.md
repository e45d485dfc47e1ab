# Nodes that were restored one at a time discarded the backup

Found by an independent tester (a model) of the operator's tools.

**Symptom.** All five disks were lost under running processes, and the nodes were restored in turn. None of the backup's 5,000
orders was readable afterwards.

**Cause.** Each restored node rejoined among peers with failed disks, installed the replicas' newest checkpoint, and retired the
backup's log.

**Fix.** That of [the survivors' logs](bug-running-replicas-trim-survivors.md). A peer counts towards its majority only if it does not
abstain and its disk works, which `PeerStatus::has_failed_disk` now tells.

**Cost.** One more field between memory nodes.

**Test.** `restore/sequential_restore_discards_backup`.
