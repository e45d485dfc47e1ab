# A mirror that started during a backfill skipped most of the retained history

Found by an independent tester (a model).

**Symptom.** A standby was added right after a promotion. Its mirror held 1 to 7% of the retained orders, and was `current`.

**Cause.** A backfill copies the newest checkpoints first. Asked for its oldest checkpoint, such a node named the oldest that it had copied so far,
and the mirror started there for good.

**Fix.** A node refuses a mirror's `kBatchCountAtLeast` request while a gap precedes the answer. A mirror that skips also takes no answer from a
waiting node, or from one that starts later than a majority. See [the design](mirror-evidence.md).

**Cost.** A new mirror serves nothing until one node has finished that part of its backfill, and logs that it waits. Nodes of 0.4.0 still answer
wrongly until they are upgraded.

**Tests.** `MirrorScenario.NewMirrorWaitsUntilANodeHasCopiedItsOldestHistory`, `standby/way_back_loses_retained_history`.
