# An unplanned promotion dropped orders that surviving memory nodes stored

Found by independent testers (models). The second form was listed as D4.

**Symptom.** After a power cut, three intact nodes held 200 acknowledged orders, and `promote` kept 100, although `accept-loss` proved all from the same disks. With one survivor,
100 acknowledged orders that `inspect` listed were neither kept, listed nor saved. Both runs exited with 0.

**Cause.** The promotion had its own count of decided batches, in which at most one rebooted node voted, and it ignored everything after that count.

**Fix.** It uses the planner of `accept-loss`, with its count, `--keep-unproven` and `--drop-unproven`. If a majority has its original logs, the refusal also names `vote-from-disk`.
See [one-planner.md](one-planner.md).

**Cost.** A promotion with unproven orders stops once, until the operator decides.

**Tests.** `standby/promotion_drops_orders_of_rebooted_majority` and `standby/promotion_discards_unproven_tail`.
