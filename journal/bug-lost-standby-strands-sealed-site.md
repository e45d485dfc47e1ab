# A standby that lost its disks after the seal stranded both sites

Found by an independent tester (a model).

**Symptom.** With a retention rule, every repetition of `promote` failed with "cannot read batch 0", although five intact, sealed nodes ran.

**Cause.** The first checkpoint came only from the mirrors, so empty ones made the copy start at batch 0.

**Fix.** `RetainedHistory` copies what the mirrors lack from the old nodes, from their oldest checkpoint on, whether they are sealed or not.

The same kind: if one node had entered a generation, and a repetition had meanwhile sealed the others for a later one, every further repetition tried to complete the
first, and failed. `complete_earlier_promotion` now starts a new generation when too few nodes can follow.

**Cost.** No site trades while the repetition copies the retained history.

**Tests.** `standby/lost_standby_strands_sealed_site`, and in `PromotionFaults`: `RepetitionTakesTheRetainedHistoryFromTheSealedNodes` and `RepetitionReplacesAGenerationThatOnlyOneNodeEntered`.
