# A node that returned to its former host voted with the old store

Found by an independent tester (a model) of the operator's tools. After two runs of `replace-memory-node` and
an outage, 1,001 acknowledged orders were lost.

**Cause.** The former host's mark still matched its disk. It does not cover what the node reported from
another host.

**Fix.** The manifest holds the node's key version, and a store of another version is old.

**Cost.** A node that gets a new key on the same disk rejoins instead of voting at once.

**Tests.** `storage/node_moved_back_votes_with_old_disk` and
`RecoveryTest.DiskOfAnEarlierKeyIsOldAlthoughItReachesItsMark`.

## Stores of 0.2.0

Their manifests name no key version. At its first start, such a store is now old unless it holds the replacement that gave the node its key.
`MemoryUpgradeTest.StoreFromBeforeANewKeyIsOldAlthoughItReachesItsMark` failed before.

## A move without a new key

This is fixed in part. Peers remember each node's last checkpoint. A voting node that learns of a later one than it holds now closes its links to
replicas and subscribers, and rejoins (`FormerStoreTest.OnePeerExposesTheStore`). The check fired in none of 120 random simulator runs, which move no node.

The store still votes until that status arrives (`FormerStoreTest.StoreDoesNotVoteBeforeAPeerAnswers`, an expected failure), or if the node left the other
host before its peers had saved such a checkpoint. A complete fix is possible, and was not attempted. Three peers would store a node's rejoin before it
votes, so that every majority with the former store includes a witness. Either each restart then waits for two peers, which stops trading while links between
memory nodes are cut, or each learner ignores a node that another one contradicts.
