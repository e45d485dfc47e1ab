# After `restore --to-slot`, an older `operator-log` undid an archived revocation

Found by an independent tester (a model).

**Symptom.** The nodes were restored to a slot before a revocation, and `accept-loss` ran with a log from before it. The archive and a running mirror held the revocation, but the client traded again.

**Cause.** The log was compared only with the kept history, which the requested end had cut off before the revocation.

**Fix.** With a requested end, the planner also replays the mirrors and archives from their last checkpoint to their end, and refuses a log that ends before that registry number.
Such a restore does not require these sources, since their damage can be its reason. So the check covers what is readable, and the warning about an older copy stays.

**Cost.** One checkpoint interval is replayed in each of the two plans.

**Test.** `history/earlier_restore_readmits_archived_revocation`.
