# A mirror served another cluster's archive

Found by an independent tester (a model).

**Symptom.** `tail` printed the order of slot 6,601 as slot 1, and exited with 0.

**Cause.** The mirror's reader skipped the check of the cluster, and nothing compared the digests where a subscriber passes from the archive to the
mirror's store.

**Fix.** Each opening checks the cluster. `check_junction` hashes the archive's batches up to the mirror's next checkpoint, for readers and before the
archiver starts. The first attempt compared only the checkpoints' names, and its test failed: the archiver had put its own start checkpoint into the
foreign archive, which then passed.

A second attempt still served a foreign archive that ended before the junction, which the seeded test of workflows found. Such an
archive is now unavailable.

**Cost.** One segment is read at each start of the archiver, and for each new junction that a subscriber needs.

**Tests.** `archive/mirror_serves_foreign_archive`, `ArchiveScenario.SubscriberGetsNothingFromTheArchiveOfAClonedCluster`.
