# `set-durability memory` could not be undone before the restart

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `set-durability memory`, the running nodes refuse the operator's new file. `set-durability disk` then failed too,
so no command worked until all nodes were restarted.

**Cause.** The [guard of the switch to `disk`](bug-upgrade-with-disk-durability-loses-orders.md) counted only nodes that run with `memory`.

**Fix.** A majority that already runs with `disk` also satisfies it.

**Cost.** One more status request before a refusal.

**Test.** `admin/set_durability_cannot_be_undone`.
