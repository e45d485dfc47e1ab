# A node that missed `accept-loss` halted the site when it started

**Found by** an independent tester (a model) of the operator's tools, in 5 of 23 clusters. It was a regression of
"Let peers confirm a store before it votes", and was never released.

**Symptom.** The memory nodes had been rebooted one by one, and `accept-loss` ran while one was down. When that node started, the
other four marked their disks as old. All five stayed `waiting`, and refused `vote-from-disk`.

**Cause.** A status pairs the applied generation with the committed control state. The late node sealed itself and joined before
the seal was committed, so it sent its old rejoin counts under the new generation. The peers had cleared theirs, and took the counts
for rejoins that their disks lacked. The same status could count as an active peer, or as an intact disk, of the new generation.

**Fix.** A node joins only once its seal, and every later control state, is committed. A status of the new generation then carries
either the seal, which counts for none of those purposes, or a control state of that generation. This covers the reports to readers too,
which pair the same two values. `accept-loss` changes a node's generation only after the reply to the seal, which follows the commit.

**Cost.** A late node joins one disk sync and up to 50 ms later.

**Tests.** `GenerationRejoinTest.LateNodeReportsNoRejoinCountsOfItsOldGeneration` delays the commit; without the fix all five nodes
wait. `restore/late_node_outdates_new_generation` is the tester's script; with the fix its 12 clusters pass, with and without `--control`.
