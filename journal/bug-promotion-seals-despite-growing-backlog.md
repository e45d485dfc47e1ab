# R3: a promotion sealed the old site although its copy had not caught up

Found by a reviewer, and shown by an independent tester (both models).

**Symptom.** With a link as fast as the order rate, orders waited 7.3 to 9.2 s.

**Cause.** `follow_old_site` returned success after ten rounds, whatever their size.

**Fix.** The rounds continue while they shrink by a tenth. After three that do not, the command seals only if the last took at most 2 s, and otherwise fails
and names `--allow-long-pause`. A limit in bytes alone would refuse every promotion at a high order rate, where one round trip's orders exceed it. A round now includes
what the old nodes have decided beyond the mirrors, so a stalled mirror does not look like a finished copy.

**Test.** `standby/promotion_seals_despite_growing_backlog`.
