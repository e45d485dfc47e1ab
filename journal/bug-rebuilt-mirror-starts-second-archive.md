# After a restore from the archive, a rebuilt mirror archived into a bare mount point

Found by an independent tester (a model).

**Symptom.** The whole site was lost, and the nodes were restored from the archive. The rebuilt mirror started before its volume was mounted, and began a second archive. Retention removed slots through 12,343, while the real archive ended at 6,000.

**Cause.** `accept-loss` had read the archive, but placed its hold at batch 0, which a mirror takes for a new archive.

**Fix.** `accept-loss` and the unplanned `promote` raise such a hold to the first batch count of each archive that they read, and at least to 1. That marks the location as used, and releases no checkpoint interval that the archive should hold.
The hold names the archive's generation, so a restore to an earlier point lowers it like any other. A released hold stays released.

**Limit.** The command must be able to read the archive, and the archive needs a checkpoint after batch 0.

**Test.** `history/rebuilt_mirror_starts_second_archive`.
