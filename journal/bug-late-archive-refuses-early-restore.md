# `restore` refused the first slots of an archive that was added later

Found by an independent tester (a model).

**Symptom.** `restore --to-slot 200` failed with "holds no signed checkpoint up to that point", although `verify` passed from slot 1.

**Cause.** The restored log must follow a checkpoint with an opening. Such an archive starts with the empty history, which has none.

**Fix.** `restore` builds the checkpoint of no batch itself, in the epoch (0, 0), which precedes every real one. Having the mirror fetch a signed
one would not have cured existing archives.

**Cost.** That checkpoint is unsigned, so a reader of slot 1 asks a memory majority for it, as at the start of a generation.

**Tests.** `archive/late_archive_refuses_early_restore`.
