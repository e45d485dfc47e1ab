Superseded by [rolled-back-disks.md](rolled-back-disks.md), except for the reformatted node.

# E8: a rolled-back or reformatted disk votes as if current

Found by a review of the documents. Both cases reproduce on real processes: 10 orders are acknowledged on
nodes 0 to 2, and nodes 2 to 4 then trade without them.

**Cause.** After a reboot nothing on the machine shows that its disk is old.

**Fix.** This is partly fixed. Each node stores the highest trim point that each peer has reported as durable.
A restarted node that learns of a later one than it holds treats its disk as old. A peer's memory is as old as
its own last snapshot, so a rollback by less than two checkpoints can escape.

**What remains.** Let nodes 3 and 4 stop, and roll node 2 back to that moment. The three disks are then byte
for byte those of a site that lost power at that moment, and such a site must resume once three nodes are
back. No rule can wait in one case and trade in the other. Only a wait for all five nodes, or for an operator, after
every power cut would close this case, and that gives up the tolerance of two failed nodes. It takes three faulty nodes at once.

**The reformatted node.** With two nodes that never ran, it is exactly a new cluster with two nodes down. So a first start now
needs an answer from every node, or from three voting ones. The first version of that rule left three of five nodes waiting if the last node
reached only two peers. A peer that completes its first start on a live link now counts as proof that all have answered.

**Cost.** One trim point per peer in the snapshot and in each status. A new cluster does not start while a memory node is missing.

**Tests.** `RejoinTest.PeersExposeADiskThatIsRolledBackDuringASiteRestart`. `storage/reformatted_node_votes` kept 0 of 10 orders before, and
`RejoinTest.FormattedMajorityWaitsForTheOtherNodes` failed. `RejoinTest.FirstStartCompletesOnceOneNodeHasHeardAllPeers` failed with the first version.
`storage/unwitnessed_rollback_votes` shows the remainder and is expected to fail.
