# A node that returned to its former host voted with the old store

Found by an independent tester (a model) of the operator's tools. After two runs of `replace-memory-node` and
an outage, 1,001 acknowledged orders were lost.

**Cause.** The former host's mark still matched its disk. It does not cover what the node reported from
another host.

**Fix.** The manifest holds the node's key version, and a store of another version is old. A move without a
new key is still undetectable, and so is a store that only 0.2.0 has opened.

**Cost.** A node that gets a new key on the same disk rejoins instead of voting at once.

**Tests.** `storage/node_moved_back_votes_with_old_disk` and
`RecoveryTest.DiskOfAnEarlierKeyIsOldAlthoughItReachesItsMark`.
