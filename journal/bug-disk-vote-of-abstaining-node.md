# `vote-from-disk` exited 0 while the node still abstained

Found by a review (a model), and reproduced on real processes.

**Symptom.** memory-2 rejoined with an empty disk and rebooted before a new epoch opened, and two other nodes failed. `vote-from-disk` exited 0,
and trading stayed stopped.

**Cause.** The node accepts the command, but rightly keeps abstaining from the epochs of the disk that it lost.

**Fix.** Unless a majority then votes without any abstention, the command reads the nodes' logs, and fails if no majority can open an epoch.
It names the abstaining nodes. Refusing on the node was rejected by argument: it cannot tell whether a later epoch has opened.

**Cost.** One more query. In the rare case, an unreachable host delays the exit by up to 10 s.

**Test.** `storage/disk_vote_of_abstaining_node` failed before.
