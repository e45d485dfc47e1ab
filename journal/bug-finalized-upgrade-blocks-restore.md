# The way back from `finalize-upgrade` failed

Found by an independent tester (a model).

**Symptom.** After a restore of the earlier backup, the previous release's `accept-loss` sealed the nodes and failed with "the log has format 8".

**Cause.** `operator-log` held the activation in a format that the previous release reads, so that release repeated it.

**Fix.** An activation is saved as `change-N.activation-F`, which only a release with format F loads. The tester proposed that `accept-loss`
replace the change instead. That would not have helped this upgrade, because the way back runs the `accept-loss` of 0.4.0, which skips unknown extensions.
The script also passed once with the real programs of 0.4.0 as the previous release.

**Cost.** If other changes follow the activation, the previous release reports its number as a lost change.

**Tests.** `standby/finalized_upgrade_blocks_restore`.
