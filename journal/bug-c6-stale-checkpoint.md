# C6: one node with an old checkpoint hung readers and rebuilds

Found by an independent tester (a model) of storage. Beside a full node, reads got no answer and an empty node
mirrored nothing.

**Cause.** Readers and mirrors accepted that node's last checkpoint, after which the others had removed the
batches. A reader then waited for an answer from the same node, which it never asked. A mirror returned to it
in every sweep.

**Fix.** A reader asks only nodes that have a later checkpoint or are among the three most current. It waits
for the source of its checkpoint only if that can hold the next batch. A mirror skips a peer whose history
ends before the gap does, resumes a suspended copy only for the same interval, and starts the next sweep at
another peer.

**Cost.** Statuses between memory nodes have more fields.

**Tests.** `storage/full_node_hangs_readers`, `storage/full_node_blocks_rebuild`,
`RetentionTest.PeersWithAnOldCheckpointBlockNoRebuild` and
`MemoryScenario.NodeWithAnOldCheckpointHangsNoSubscriber`.
