# D7: `transfer-leadership --to` exited 0 for another leader

**Found by** an independent tester (a model) of the admin commands.

**How it showed.** `transfer-leadership --to 4` printed "replica-0 leads." and exited 0, after replica 4 was deposed at once.

**Cause.** The command accepted any term from the requested one on. If the current term already named the replica, it checked nothing.

**Fix.** It exits 0 only once the cluster commits, the memory nodes' term names that replica, and the replica reports that it leads. Without `--to`, the leader must differ from the previous one.

**Cost.** One more status request if the replica already leads.

**Test.** `AdminTest.TransferToALeaderThatIsDownFails`.
