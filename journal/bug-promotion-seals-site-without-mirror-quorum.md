# R2: a promotion sealed the healthy site after the standby had lost its mirrors

Found by a reviewer, and shown by an independent tester (both models).

**Symptom.** Two of three mirrors crashed in the Copy step. The command sealed the old site and then failed at the fence. No site traded, and the error did not say so.

**Cause.** The quorums were checked only at the start.

**Fix.** Every round of the copy checks the mirrors' quorum, the old site's intact majority and the standby's memory majority, and a round directly precedes the
seal. The replicas are checked again one round earlier. Each error says whether trading has stopped.

**Cost.** At least two rounds and one status query before the seal, while trading continues. A mirror that fails within the last round trip before
the fence still stops trading until it is back: [the fence](promotion-preconditions.md) is not optional.

**Tests.** `standby/promotion_seals_site_without_mirror_quorum`, and in `PromotionFaults`: `RefusesIfTheMirrorQuorumFailsDuringTheCopy` and `RefusesIfTheOldMajorityFailsDuringTheCopy`.
