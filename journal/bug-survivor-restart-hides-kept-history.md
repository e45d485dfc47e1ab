# Restored nodes gave up kept history while the survivor was down

Found by an independent tester (a model) of the storage fixes. Four nodes from a partial backup were `healthy`
without 10,000 of 12,000 slots.

**Cause.** The first fix for [A8](bug-a8-lost-manifests.md) let a node return to any former origin, including
the start of a backup.

**Fix.** A node records the origin that retention has set. Above that and the surviving origin, it owes the
history as an empty node does, and its peers do not count its origin as a removal.

**Cost.** One more field in each status.

**Tests.** `storage/survivor_restart_hides_kept_history`.
