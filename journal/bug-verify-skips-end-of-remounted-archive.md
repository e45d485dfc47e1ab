# `verify --archive` silently skipped the end of an archive under another path

Found by an independent tester (a model).

**Symptom.** An archive that lacked slots 2,001 to 6,000 passed with no warning, where the operator had mounted it under another path than the mirror.

**Cause.** A location without a hold was taken for a backup, which states its own end.

**Fix.** The generation's object says whether the input is a backup. For any other input `verify` warns, with the cause, unless it compared a watermark:
also if the hold is at batch 0, or belongs to a later generation than `--generation`. The exit code stays 0, since the objects that exist are intact.
An option that names the mirror would be a feature; the warning says which location to pass.

**Cost.** A copy of an archive always gets the warning.

**Tests.** `archive/verify_skips_end_of_remounted_archive`, for the other path. The two other causes have no test.
