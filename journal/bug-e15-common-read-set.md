# E15: an opening did not try the only read set that all witnesses reach

**Found by** independent testers (models) of the core and of the replicas, as a lead, and reproduced in the simulator.

**Symptom.** With 2 replicas down and two followers each cut from another memory node, 6 of the 10 pairs of nodes cost one or two extra terms.

**Cause.** One of ten read sets works. The leader tried them in a fixed order, about three in a term, and every abort or return to the
fast path repeated the search.

**Fix.** While an epoch opens, each witness reports the nodes that it has seen enter it. From the second attempt on, the leader prefers
read sets that enough witnesses reach. A witness that reports a set and does not sign loses that influence, and every set is still tried
before any is repeated.

**Cost.** Up to three small messages for each witness and opening.

**Test.** `LinkCutScenario.OpeningFindsTheOnlyReadSetThatAllWitnessesReach`.
