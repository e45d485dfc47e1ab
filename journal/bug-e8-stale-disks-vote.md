# E8: a rolled-back or reformatted disk votes as if current

Found by a review of the documents. Both cases reproduce on real processes: 10 orders are acknowledged on
nodes 0 to 2, and nodes 2 to 4 then trade without them.

**Cause.** After a reboot nothing on the machine shows that its disk is old.

**Fix.** This is partly fixed. Each node stores the highest trim point that each peer has reported as durable.
A restarted node that learns of a later one than it holds treats its disk as old. A peer's memory is as old as
its own last snapshot, so a rollback by less than two checkpoints can escape.

**What remains.** Let nodes 3 and 4 stop, and roll node 2 back to that moment. The three disks are then byte
for byte those of a site that lost power at that moment, and such a site must resume once three nodes are
back. Likewise, a reformatted node and two that never ran are exactly a new cluster with two nodes down. No
rule can wait in one case and trade in the other. Only a wait for all five nodes, or for an operator, after
every power cut and at the first start would close these cases, and that gives up the tolerance of two failed
nodes. Each case takes three faulty nodes at once.

**Cost.** One trim point per peer in the snapshot and in each status.

**Tests.** `RejoinTest.PeersExposeADiskThatIsRolledBackDuringASiteRestart`.
`storage/unwitnessed_rollback_votes` and `storage/reformatted_node_votes` show the remainder and are expected
to fail.
