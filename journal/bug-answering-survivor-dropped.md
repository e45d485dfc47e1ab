# `--absent-disks-are-erased` dropped a survivor that answered

Found by an independent tester (a model) of the operator's tools.

**Symptom.** The only survivor ran on a read-only file system, and another host was gone. `accept-loss --absent-disks-are-erased`
exited 0 with 2,000 of 10,000 slots, and did not name the survivor.

**Cause.** With the option, every step up to the Read step needed only a majority, and dropped any node that failed.

**Fix.** The command first probes each node with a read that needs no disk. Every node that answers must then be sealed and
read, or the command fails and names it.

The first attempt counted the nodes whose view had arrived, and the test still failed: a view waits for the node's pending writes.

**Cost.** To give up a node that answers, the operator must stop it.

**Test.** `restore/answering_survivor_dropped`.
