# A mirror's gap hid slots that another mirror had

Found by an independent tester (a model).

**Symptom.** A consumer got `kOutOfRetention` at slot 3,500, although the second mirror held slots 2,600 to 5,500.

**Cause.** The first mirror offered its last checkpoint before the gap. The consumer kept that start, and asked the second mirror for batches that
were far older than the target.

**Fix.** The mirror marks such a reply. The consumer asks the other mirrors, and uses it only if none has a better start. Refusing outright was
rejected: a mirror does not know the slots between checkpoints, so it would hide those between the checkpoint and the gap.

**Cost.** A start just before a gap waits 5 s if another mirror is down.

**Tests.** `standby/mirror_gap_hides_retained_slots`, `MirrorGapScenario.SlotsBetweenTheLastCheckpointAndTheGapStayReadable`.
