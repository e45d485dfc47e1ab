# A damaged first checkpoint was never repaired

Found by an independent tester (a model) of the storage fixes. The node was `healthy`, and `verify` failed for
good.

**Cause.** The fix for [A5](bug-a5-transient-read-errors.md) kept the checkpoint at batch 0 as suspect, but
the mirror never repairs that one.

**Fix.** That checkpoint equals the empty history, so a failed read drops its stored copy.

**Cost.** None.

**Tests.** `storage/first_checkpoint_never_repaired`.
