Superseded by [unproven-slots.md](unproven-slots.md) where this entry leaves a case open.

# Survivors that were still mirroring lost the orders that they had stored

Found as the remainder of [running replicas](bug-running-replicas-trim-survivors.md), which an independent tester (a model) of the
operator's tools had found.

**Symptom.** Two memory nodes had stored all 5,000 orders. They missed a few heartbeats, installed a later checkpoint, and were still
`mirroring` when the other three disks were lost. `accept-loss` reported slots 1 to 5,000 as lost.

**Cause.** A trim indexed only the prefixes that the checkpoint and the anchors name, and the survivors' log was shorter than those. A digest
chain cannot verify a prefix without the batches that follow it. The trim discarded the echoes, which were the only other proof, and the
node released the retired log once three peers reported a complete history. The bytes stayed in the segments, but nothing referred to them.

**Fix.** A trim also indexes the prefix of each removed log that a witness quorum has reported as decided, and follows its anchors. Learners
decide by the same rule from a single node. Logs of an earlier generation do not count, and a sealed node indexes nothing this way.
No format or message changes, and neither does the commit path.

**Cost.** A node reads two more fields of a certificate. If the lost batches hold no slot, the history ends before them, so the survivors stay
`sealed` until they are erased, as [full survivors](bug-full-survivors-hide-restored-history.md) do. A gap that an earlier release left gains nothing.

**Not fixed.** In a backup epoch an echo proves no decision, and a node does not store the replicas' decided lengths. So survivors that have
restarted prove none of that epoch's batches, and `accept-loss` still reports them as lost. The same holds for the last batches of a fast
epoch, if their echoes had not arrived. This was not attempted: it needs a stored decided length, or retired logs that outlive their release
and a way to keep unproven batches below a checkpoint.

**Tests.** `restore/unmirrored_survivors_lose_orders` gets 0 of 5,000 orders without the fix. It now erases the survivors that stay `sealed`, as
the runbook says, before it requires a healthy cluster and every order. `WitnessedPrefixTest` covers the quorum, both kinds of epoch
and an earlier generation. `restore/unmirrored_survivors_lose_unproven_orders` shows the remainder, and is expected to fail.
