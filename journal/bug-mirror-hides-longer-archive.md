# A mirror that was behind its archive stood in for it

Found by an independent tester (a model).

**Symptom.** All memory nodes lost their disks, the mirror's host returned from a snapshot, and the archive was not mounted on the operator's machine. `accept-loss` kept 100 of 500 archived slots, and never named the archive.

**Cause.** One stored batch counted as evidence that the mirror was not behind its archive.

**Fix.** Whenever a mirror opens its archive, it lists the end, and reports it in `archive_listed` and `archive_listed_batches`. It reports nothing for an archive with a later generation, or for a location that may be a bare mount point.
If the command cannot read an archive, it asks the mirror for these metrics, and the mirror stands in only if it holds that many batches.
A field in `HistorySummary` would save the request, but needs a format change; a missing metric already reads as no evidence.

**Cost.** A few listings at each opening. A mirror of release 0.4.0 never stands in, so its archive must be readable or given up with `--skip-archive`.

**Tests.** `history/mirror_hides_longer_archive`, and `history/current_mirror_answers_for_archive` for the case that needs no flag.
