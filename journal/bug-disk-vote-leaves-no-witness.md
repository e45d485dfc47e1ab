Superseded by [copied-stores.md](copied-stores.md).

# Peers confirm a former store after `vote-from-disk` on another host

**Status:** open; no fix keeps the other guarantees.

**Found by** an independent tester (a model) of the operator's tools, in 3 of 3 runs. The build before the confirmation of stores fails too.

**Symptom.** memory-3 and memory-4 are stopped. memory-0 moves to another host with a copy of its directory, and `vote-from-disk`
resumes trading. Later memory-0 starts on its first host, beside memory-3 and memory-4, while the other two are down.
1,000 acknowledged orders leave the log, and slot 101 is acknowledged twice.

**Cause.** Only memory-1, memory-2 and the second host know of the run. `vote-from-disk` raises no rejoin count, and a count
would reach only those same nodes.

**Why no fix is possible.** Compare two runs that begin by stopping all nodes.

1. Nothing happens, and then memory-0, memory-3 and memory-4 start.
2. The copy trades with memory-1 and memory-2, all stop, and then the same three start.

The three nodes have the same disks, marks and messages in both runs, and the restarted replicas hold no log. In the first run they
must trade, because three intact memory nodes suffice. So they trade in the second, too. That leaves three designs:

| Design | What it breaks |
|---|---|
| A restarted node waits for three peers | A process restart with two nodes down halts trading; the remedy, `vote-from-disk`, then loses the same orders. |
| `vote-from-disk` needs three witnesses | The command exists for the case in which only two peers run. |
| `vote-from-disk` refuses a disk from another host | A moved disk, which is safe, cannot resume trading. A cloned machine still passes, because it looks like a rebooted one. |

None was implemented. The operator must delete the directory on the host that a node has left; README.md and docs/internals/memory-nodes.md say so.

**Test.** `storage/disk_vote_leaves_no_witness`, expected to fail. With `--control` the node rejoins by abstention, and the test passes.
