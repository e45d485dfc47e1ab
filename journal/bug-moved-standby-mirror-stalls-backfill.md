# After a standby's mirror had moved, the promoted site never got its older history

Found by an independent tester (a model).

**Symptom.** `promote` succeeded, but the memory nodes stayed `mirroring`, and every read before the promotion's checkpoint waited. Nothing named a cause.

**Cause.** A node took the mirrors' addresses and keys from the cluster file of its start, months before the promotion. A mirror that was moved, replaced or added since was no source.

**Fix.** `EnterGeneration` carries the site's mirrors from the operator's file. A node that restarts afterwards reads its own file, which the operator replaces after a promotion.
A node whose backfill gets nothing for 5 s logs each mirror that it cannot reach, with the address and the remedy.

Letting the mirrors announce themselves was rejected by argument. A mirror's certificate does not name its site, so any mirror could have become a source of checkpoints.

**Cost.** A field of format 8 on the operator's link, which needs no `finalize-upgrade`. If a mirror moves during the backfill, the nodes need a restart, as their log says.

**Test.** `standby/moved_standby_mirror_stalls_backfill`.
