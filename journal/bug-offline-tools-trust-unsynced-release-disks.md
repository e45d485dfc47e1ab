# Offline commands took unsynced disks of 0.2.0 for intact

Found by an independent tester (a model) of the storage fixes. `backup --offline` lacked acknowledged orders
and printed no warning.

**Cause.** The fix for [A7](bug-a7-durability-switch.md) filled in the missing statement from the store's sync
mode, which the offline commands override.

**Fix.** The store gets the cluster file's durability separately.

**Cost.** None.

**Tests.** `MemoryUpgradeTest`.
