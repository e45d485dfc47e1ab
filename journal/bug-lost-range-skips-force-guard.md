# `set-retention` counted lost slots as remaining history

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Beside a lost range of 29,000 slots, a rule removed 9,429 of 11,587 stored orders without `--force`.

**Cause.** The guard compared differences of slot numbers.

**Fix.** It subtracts the generation's lost ranges from the removed and the kept slots.

**Cost.** After a restore, one more query.

**Test.** `restore/lost_range_skips_force_guard` failed before.
