# A7: a change of the durability let unsynced disks vote

Found by an independent tester (a model) of storage. After a power cut and `set-durability disk`, acknowledged
slots held other orders.

**Cause.** A node judged its disk by the durability in the cluster file, not by the one under which the disk
was written. In the other direction, synced disks waited for `accept-loss`.

**Fix.** The manifest states whether commits were reported before their sync. Only a current disk, a rejoin or
a clean stop changes that statement.

**Cost.** The manifest has format 3. Earlier formats state nothing, so the first start after an upgrade still
believes the cluster file.

**Tests.** `storage/durability_switch_loses_orders`,
`UnsyncedRejoinTest.SwitchToDiskDurabilityAfterAPowerCutLetsNoDiskVote` and
`RejoinTest.SyncedDisksVoteAfterASwitchToMemoryDurability`.
