# After a new generation, a mirror archived into a bare mount point

Found by an independent tester (a model).

**Symptom.** The mirror refused the empty location until `accept-loss` ran, and then started a second archive there. Retention followed, and the real
archive ended at slot 6,000 of 16,000.

**Cause.** In a new generation the mirror reported the hold {generation, 0} before it had opened the archive. That outranked the stored hold, which
was the only evidence that the location had been used.

**Fix.** The mirror reports only watermarks of an opened and checked archive. It also stores its last watermark in its own log, which covers a restore
of all nodes. The opening writes nothing, so a refusal leaves the mount point empty.

**Cost.** One record of about 100 bytes for each of the mirror's snapshots. If the nodes' disks and the mirror's disk are all lost, an empty location
looks like a new one, unless `accept-loss` has read the archive ([a later fix](bug-rebuilt-mirror-starts-second-archive.md)).

**Tests.** `history/empty_archive_accepted_after_accept_loss`, `ArchiveScenario.RestoredClusterStartsNoSecondArchive`.
