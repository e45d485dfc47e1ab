# One damaged checkpoint on the mirror's disk stopped archiving

Found by an independent tester (a model).

**Symptom.** The archive stayed at slot 2,500 of 10,500, and retention with it.

**Cause.** Every attempt read its start checkpoint from the local disk.

**Fix.** The archiver skips a checkpoint whose read has failed. If the archive has that checkpoint, it continues there with the digest from the
mirror's index.

**Cost.** A damaged batch still stops it, until the mirror's data directory is replaced.

**Tests.** `history/archiver_stuck_on_damaged_checkpoint`.
