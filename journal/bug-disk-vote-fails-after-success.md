# `vote-from-disk` exited 1 although it had resumed trading

Found by an independent tester (a model) of the operator's tools.

**Symptom.** One memory node was down, one ran with an empty disk, and a third rebooted. The command resumed trading, and exited 1.

**Cause.** It required every reachable node to accept, and an empty node refuses.

**Fix.** It requires a majority that [can open an epoch](bug-disk-vote-of-abstaining-node.md), and warns of the other nodes.

**Cost.** None.

**Test.** `storage/vote_from_disk_fails_after_success` failed before.
