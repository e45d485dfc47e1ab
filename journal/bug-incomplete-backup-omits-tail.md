# A backup of a minority of the disks omitted acknowledged orders

**Find.** An independent tester (a model) cut the power under load, deleted four disks, and ran `backup --offline --allow-incomplete` on the fifth. After
`restore` and `accept-loss`, 7 and 15 acknowledged orders were missing in two of three runs, and none was listed as unproven. `accept-loss` on the surviving
disk itself kept them.

**Cause.** Without an intact majority, a snapshot took the longest stored log only if some node was *lossy*, which an empty or damaged one is. An absent node
is not, so the snapshot ended at the last batch that the one disk could prove decided.

**Fix.** The condition on lossy nodes is deleted: an absent node can have held an order just as an empty one can. The restored tail is still unproven, so
`accept-loss` lists it and asks.

**Wrong guess.** The first change extended only the preserved tail, to keep `inspect` as it was. `backup` copies up to the last batch that may have been
acknowledged and drops the preserved tail, so that would have changed nothing.

**Test.** `restore/incomplete_backup_omits_tail`, whose order reaches exactly two disks.
