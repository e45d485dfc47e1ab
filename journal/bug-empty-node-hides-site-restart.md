# After `accept-loss`, an empty node did not count toward a site restart

**Found by** an independent tester (a model) of the operator's tools, in 2 of 2 runs and 2 of 3 seeds of random restarts.

**Symptom.** In a cluster that had once run `accept-loss`, three memory nodes lost power and one returned with an empty disk.
Four disks were intact, but no order committed until `vote-from-disk`.

**Cause.** An empty node is in generation 0, so its peers dropped its statuses and counted only two restarts. It could join their
generation only after three of them voted.

**Fix.** A node treats a peer of an older generation as restarted with an empty disk. It keeps only the sequence numbers and
incarnations of that status, which prove that the restarts overlap. No setting, epoch, count or checkpoint crosses generations.

**Cost.** As in generation 0, two rebooted nodes beside such a peer vote from their synced disks unaided.

**Tests.** `GenerationRejoinTest.EmptyNodeCountsTowardASiteRestart` fails without the fix. Its first version was wrong: the nodes
entered the generation while all ran, and one reboot then already resumed voting. `restore/empty_node_hides_site_restart` is the
tester's script; with the fix it passes, with and without `--control`.
