# An unplanned promotion did not read old memory nodes that missed one status query

Found by an independent tester (a model). It was listed as D1.

**Symptom.** Two survivors were paused for the first 2 s of `promote`. It exited with 0, kept 100 of the 200 orders that they proved decided, and named neither.

**Cause.** To save the link timeout, the command dialled only nodes that had answered a status query within 1 s.

**Fix.** With `--old-site-is-stopped`, it dials all old nodes in parallel with the link's timeout, and warns of each that it has not read. One that answers and then fails stops the command.

**Cost.** If the old hosts drop packets, the promotion takes one link timeout longer.

**Test.** `standby/promotion_skips_slow_survivors`.
