Superseded by [durability-of-old-stores.md](durability-of-old-stores.md) where this entry leaves a case open.

# A7 remained for data directories of 0.2.0

Found by an independent tester (a model) of the storage fixes. A power cut, an upgrade and `set-durability
disk` before the first start lost 1 or 2 of 500 orders.

**Cause.** Such a manifest states no durability, so the first start believed the cluster file.

**Fix.** The switch to `disk` needs a running majority of the memory nodes, whose start has recorded the old
durability.

A switch that the 0.2.0 command made before the upgrade has no fix. Both durabilities of that release use the same writer, so an
unsynced store after a power cut equals a synced one whose last writes never arrived. Distrusting both would make every upgrade with a
reboot need `accept-loss`. `MemoryUpgradeTest.SwitchToDiskBeforeTheUpgradeLeavesTheDirectoriesUnsynced` is an expected failure.

**Cost.** The switch is refused on a stopped cluster.

**Tests.** `MemoryUpgradeTest`.
