# A stale node disabled the `--force` guard of `set-retention`

Found by an independent tester (a model) of the latest fixes.

**Symptom.** Two nodes mirrored, the two complete nodes were down, and the fifth waited after a restore from an old backup.
`set-retention --max-age 3600` announced about 280 slots, and removed about 10,450 of 11,600 without `--force`.

**Cause.** Any node with a checkpoint and no gap counted as holding the whole history. A node with an old checkpoint has no gap.

**Fix.** A node that does not vote counts only if no reachable node has a later checkpoint. From reading the code, a stale node that votes
still counts until it fetches its peers' checkpoint; that case was not tested.

**Cost.** In that state a harmless limit needs `--force` too.

**Test.** `restore/stale_node_skips_force_guard` failed before.
