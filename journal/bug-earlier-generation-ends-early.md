# `export --generation 0` ended early

Found by an independent tester (a model).

**Symptom.** It printed 100 of 3,100 archived orders, with exit code 0.

**Cause.** A mirror that was behind stores the rest of a generation under the next one. The catalog listed only ancestors.

**Fix.** The reader adds each later generation, up to the prefix that it shares with the selected one.

**Cost.** It reads one more object for each later generation, and fails if that is damaged.

**Tests.** `history/export_of_earlier_generation_ends_early` and `ArchiveTest.EarlierGenerationIncludesWhatALaterOneHasArchivedOfIt`.
