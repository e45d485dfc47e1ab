# A second `promote` sealed the site that the first had promoted

Found by an independent tester (a model).

**Symptom.** Two commands overlapped, from the operator's two directories. All nodes of the trading site became `sealed`, and a repetition exited with 0.

**Cause.** `SealGeneration` named only the next number, so a node accepted it from a command whose view was outdated.

**Fix.** The seal names the generation that its command has read, and a node refuses it in any other. `accept-loss` seals through the same function. The field
has format 8, which a link negotiates, so it needs no `finalize-upgrade`; a node of release 0.4.0 does not get it. A repetition that finds the promoted
nodes sealed fails, and names `accept-loss`.

A first version kept format 7, and bound the seal to the age of its link. It needed one more round trip and a rule for reconnections, and was dropped.

**Tests.** `standby/second_promotion_seals_promoted_site` and `PromotionFaults.OutdatedCommandSealsNoPromotedNode`.
