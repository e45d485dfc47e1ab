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

The first fix was partial. A voting node rejoined once a peer showed a later checkpoint of it (`FormerStoreTest.OnePeerExposesTheStore`). The store
voted until that status arrived, and for good if the node had left the other host before such a checkpoint.

**Fix.** Each node counts its rejoins, and three peers store the new count before it votes again. A store that reaches its mark votes only after two
peers with intact disks, or all four, have answered. One of any two knows the count. The counts restart with each generation, so a node that joins
one now takes the ordinary rejoin too.

**Rejected.** Keeping the rejoin in the peers' trim points needs no new format, but overwrites the evidence of a rollback. Showing the operator's watch a
waiting node would make `accept-loss` start a generation after a plain restart, and hide a single survivor's tail from `backup`. Those commands therefore
still read a former store until a peer exposes it. Since [a later fix](bug-former-store-shortens-backup.md), it cannot shorten the history that a current majority proves.

**Cost.** Format 4. A restarted process waits for two peers, and a rejoin for one more sync on the node and on its peers. Three nodes that cannot reach
each other need `vote-from-disk` after a restart. Four tests relied on the immediate vote and now send that command:
`SafetyScenario.CheckpointOnOneNodeOutranksAnOlderLogOnTwo`, `NetworkFaultsTest.NodeWithLostDiskFormsNoQuorumWithTwoStaleNodes`,
`HistoryTest.ProcessRestartKeepsHistoryAndUntrimmedRegistersWithoutPeers` and `RetentionTest.Version2SnapshotAtItsSizeLimitLacksNoHistory`.

**What remains** is [the unwitnessed rollback](bug-e8-stale-disks-vote.md): two former stores beside a node that has been down since before both moves, or
a copied store that voted from disk on the other host. The three disks then equal those of an earlier, valid majority.

**Tests.** `FormerStoreTest.StoreDoesNotVoteBeforeAPeerAnswers` and the five cases of `MovedNodeTest` failed before.
