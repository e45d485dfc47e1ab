# Another site directory could re-key a third memory node

**Found by** an independent tester (a model) of the [guard of `replace-memory-node`](bug-rekeyed-majority-never-votes.md).

**How it showed.** One directory re-keyed two nodes. Before their restart, an older copy of it re-keyed a third, and trading halted.

**Cause.** The copy's `cluster.toml` had the old keys, so it reached the locked-out processes, which reported `healthy`.

**Fix.** The guard asks the replicas for the signed replacements, and does not count a peer whose key in `cluster.toml` is replaced.

**Cost.** One more round trip to the replicas. `status` in such a copy showed what the locked-out process reported, until [a later fix](bug-status-shows-replaced-node-healthy.md).

**Test.** `admin/stale_directory_rekeys_majority`.
