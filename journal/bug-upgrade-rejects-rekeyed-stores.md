# The upgrade takes current stores for old ones

Found by an independent tester (a model) of the operator's tools. [The check for former stores](bug-node-moved-back-votes-with-old-disk.md#stores-of-020) caused it.

**Symptom.** Under 0.2.0, three memory nodes got new keys, and the site then restored an earlier backup without its `operator-log`. After the upgrade,
those nodes wait and refuse `vote-from-disk`. `accept-loss` resumes trading with all slots.

**Cause.** A store of 0.2.0 is old unless it holds the replacement that gave its node the key. After such a restore, no store holds it.

**Fix.** The store's own files do not tell it from one that the node has left, and a majority proves nothing, because three former stores form one.
The node now stores that its key is unknown. Once all peers show intact disks without the replacement, it treats its start as a reboot.

**Cost.** That first start needs all five nodes.

**Test.** `MemoryUpgradeTest.TradingContinuesIfNoStoreHoldsTheReplacements`, which was an expected failure.
