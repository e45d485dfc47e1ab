# Replicas denied the surviving orders before a lost range

Found by an independent tester (a model) of [lost ranges](bug-lost-slot-hides-earlier-history.md).

**Symptom.** `tail` delivered slots 1 to 2,299, but `read_slot(1)` and a resumption at one of those orders failed with `kOutOfRetention`.

**Cause.** A replica refused every entry below the first slot that the memory nodes publish, which follows the last lost range.

**Fix.** Until retention has passed that range, it refuses only the slots within the generation's ranges.

**Cost.** If retention has removed a part of the earlier history, a read there starts a replay before it fails.

**Tests.** `restore/lost_range_hides_earlier_reads` and `restore/history_between_gaps_survives`.
`GenerationScenario.ReadsOfLostHistoryStartNoReplay` read slots 1 to 20, which now survive; it reads the first 20 lost slots instead.
