Superseded by [lost-or-expired-history.md](lost-or-expired-history.md) where this entry leaves a case open.

# `accept-loss` ended an intact generation 0

Found by an independent tester (a model) of the latest fixes. It was a regression of commit 4a9aa98.

**Symptom.** Retention passed two memory nodes while they were down. After a power cut they voted beside one current node. `accept-loss`
demanded `--absent-disks-are-erased`, then started a generation and closed all sessions, although no retained batch was lost.

**Cause.** The search for a lost batch had begun to run in generation 0. It takes a batch for expired only if a majority says so, but a stale
node reports its expired gap as missing until its mirror reaches that gap.

**Fix.** The change is reverted: generation 0 has no such search. Later generations still use the majority rule, and were not tested for this case.

**Cost.** [The bug that the change had fixed](bug-accept-loss-ignores-first-generation-gap.md) is open again.

**Test.** `restore/expired_gap_starts_generation` failed before.
