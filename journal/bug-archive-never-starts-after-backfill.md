# A new archiving mirror never started once all nodes had been filled by a backfill

Found by an independent tester (a model).

**Symptom.** After a promotion it stayed at "checkpoint at slot 0", and its hold stopped retention.

**Cause.** It asked for the checkpoint of no batch, which a backfill does not copy. The reader recognized that answer by an absent field that the node
always fills.

**Fix.** It recognizes the answer by its empty state.

**Cost.** None.

**Tests.** `archive/archive_never_starts_after_promotion`.
