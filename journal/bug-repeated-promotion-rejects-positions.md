# After a repeated promotion, no consumer could start by slot

Found by an independent tester (a model), in a load test that killed `promote` at a random time.

**Symptom.** Every start by slot got `kHistoryChanged`, for good, and the error named a generation that had never run.

**Cause.** The first command had signed a generation, which the second listed among its shared prefixes, outside any lineage. A consumer without a
generation gets the shortest prefix.

**Fix.** A promotion is lossless only if no earlier generation of its membership can have traded. So `Generation::get_lineage` gives those generations the
lineage of the lossless one. The signed data is unchanged, so clusters that release 0.4.0 left in this state read correctly once their clients are upgraded.

Leaving the generation out of `shared_prefixes` was rejected by argument: a mirror that has seen it on one node would then share nothing, and discard its history.

**Tests.** `standby/repeated_promotion_rejects_positions` and `SuccessorTest.GenerationThatALosslessPromotionReplacedSharesItsLineage`.
