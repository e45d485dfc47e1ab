# One mirror's crash in a promotion signed its history away

Found by an independent tester (a model).

**Symptom.** Two mirrors lagged, and the current one crashed after `promote` had read its checkpoint. About 2,000 of 2,500 slots became a lost
range, reported as expired, although no retention rule was set.

**Cause.** `StandbyHistory` forgot a failed mirror, and the gaps of the remaining ones were signed as lost.

**Fix.** The same rule as for [the way back](bug-way-back-loses-retained-history-in-promotion.md). Each round of the copy compares the mirrors that
answer with the old site. Before the seal, a retained range that they lack stops the command, and the old site trades on. After the seal, the command
signs the ranges of its last check, and says which mirror the backfill waits for.

**Cost.** A standby node takes no batch before its checkpoint. If the mirror is gone for good after the nodes got its checkpoint, the operator must
erase those nodes' data directories, as the error says; the repetition then copies from the old site.

**Tests.** `standby/mirror_crash_in_promotion_loses_history`, and in `PromotionFaults`: `RefusesIfTheOnlyCompleteMirrorFailsBeforeTheSeal` and
`SignsNoLossIfTheOnlyCompleteMirrorFailsAfterTheSeal`.
