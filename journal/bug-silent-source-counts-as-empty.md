# `accept-loss` and `promote` took a silent mirror or an unreadable archive for an empty one

Found by independent testers (models). It was listed as D2.

**Symptom.** With the mirror paused for 5 s, or dead with its archive not mounted, `accept-loss` printed a warning, exited with 0 and kept 100 of 600 acknowledged orders. An unplanned
`promote` kept 100 of 200. With 1,100 consumers, both mirrors closed the operator's link, and 10 of 510 slots were kept. A missing object in a readable archive caused the same warning.

**Cause.** `read_mirrored_tail` reported a source whose first read failed, and went on.

**Fix.** `SourceInventory` fails before the seal unless each source is read or given up with `--skip-mirror`, `--skip-archive` or `--ignore-mirrors`. A link that fails later fails the command.
A batch that a source states and cannot read needs `--skip-unreadable-data`. See [one-planner.md](one-planner.md).

**Cost.** A recovery with a dead mirror takes a second run of the command.

**Tests.** `history/accept_loss_skips_paused_mirror`, `history/accept_loss_skips_unreadable_archive`, `standby/promotion_skips_paused_mirror`,
`limits/full_mirror_hides_history_from_accept_loss` and `history/accept_loss_gives_up_only_named_sources`.
