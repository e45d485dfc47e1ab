# `verify` passed a gap that `accept-loss` had reported as removed by retention

Found by an independent tester, which is a model. It is fixed for `verify`, and open for the alert.

**Symptom.** Retention removed unarchived orders while the mirror was down with its hold released. Three disks were then restored from an old backup. `verify --archive` passed
an archive that lacked half of its orders, and `archive_gaps_total` stayed 0.

**Cause.** [The rule for gaps](archive-gaps.md) took every range that starts after batch 0 for an accepted loss. The old backup put the expired range in the middle.

**Fix.** `verify` reads the reports in `operator-log`. A gap fails if the generations whose range ends with it all report its first slot as expired. A backup is exempt, because it
holds what the nodes held. Without such a report the gap passes, and is printed.

**Open.** A mirror has no `operator-log`, and the generation does not tell expired ranges from lost ones, so `FencelineArchiveGap` does not fire. `export` and `restore` cross
the gap and print it. That needs a new field in the generation, or a plan that leaves out the backup's older history, which may be its last copy. Neither was tried.

**Cost.** An archive that is started after such a restore has the same gap, and needs `verify --from` until a backup fills it.

**Test.** `history/verify_accepts_gap_of_expired_range`. It is an expected failure for the counter, and its ceiling requires that `verify` fails.
