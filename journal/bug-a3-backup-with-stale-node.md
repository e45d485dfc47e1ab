# A3: a backup beside a stale node omitted retained slots

**Found by** an independent tester (a model) of backup and restore.

**How it showed.** One memory node had been down for longer than the retention, and its directory was still under `DIR/data`.
`backup` exited 0 without 65% of the retained slots, or failed, depending on the node's identifier. `inspect` printed none of them.

**Cause.** Both started at the oldest checkpoint of any node, and then met the gap between the stale node and the others. `backup` took
that gap for a race with retention and skipped 1, 3, 7 and more checkpoints, which overshot it.

**Fix.** `find_history_start` starts at the newest of the nodes' oldest checkpoints, and goes back one interval at a time while it can read
every batch, from any node. A node of an earlier generation supplies the shared prefix. It stops silently only where retention or
`accept-loss` explains the gap. Any other gap fails the command, which names the `--from` that omits it. `--from` with a slot that
is no longer stored is now an error too; it used to exit 0.

**Not chosen.** Starting at the majority's first slot needs no reads, but drops history that only two nodes hold.

**Cost.** History that only some nodes retain is read twice. The nodes got a selector for the next checkpoint, so neither
`backup` nor `verify` lists all checkpoints first.

**Tests.** `restore/backup_with_stale_node`, `StoredHistoryTest.BackupJoinsTheHistoriesOfAllNodes`.
