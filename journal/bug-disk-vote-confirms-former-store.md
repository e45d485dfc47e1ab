# `vote-from-disk` let a former store vote beside a witness

Found by a review (a model), and reproduced on real processes.

**Symptom.** memory-0 started with its former store beside nodes 3 and 4, and its links to them were cut. `vote-from-disk`, the documented
remedy for such links, exited 0. 100 acknowledged orders left the log, and slot 101 was acknowledged twice.

**Cause.** The command skips the exchange in which a peer shows the node's later rejoin, although the operator reaches that peer.

**Fix.** The nodes report their rejoin counts in the gauge `node_rejoins`. The command compares them as the nodes would, and treats a node
that lacks a witnessed rejoin as unreachable. [A run without witnesses](bug-disk-vote-leaves-no-witness.md) remains undetectable.

**Cost.** One gauge for each peer. No message or stored format changes.

**Test.** `storage/disk_vote_confirms_former_store` failed before.
