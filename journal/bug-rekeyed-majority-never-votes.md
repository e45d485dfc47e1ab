# New keys for three memory nodes halted trading

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After three runs of `replace-memory-node` and then three restarts, all three nodes waited until `accept-loss`.
With two nodes down, one run halted trading.

**Cause.** A disk of an earlier key [counts as old](bug-node-moved-back-votes-with-old-disk.md), so its node must rejoin from a
majority of peers. The command did not check that such a majority remained.

**Fix.** It is refused unless a majority of the other nodes votes, and names those that do not.

**Not chosen.** Trusting the disk of the previous key: that key can have voted from another disk.

**Cost.** With two nodes down, the key of a third cannot be replaced until one has returned.

**Tests.** `admin/rekeyed_majority_never_votes`. The setup of `storage/node_moved_back_votes_with_old_disk` used a command that is now
refused. Its node now returns to the old store with the key of the first replacement.
