# Four reads of a hung archive blocked every new consumer of the mirror

Found by an independent tester (a model).

**Symptom.** A subscriber of the newest slot timed out, while the mirror was `current`.

**Cause.** Reads of the archive and of the mirror's disk shared one limit of four.

**Fix.** Each has its own limit.

**Cost.** None.

**Tests.** `standby/hung_archive_blocks_mirror_checkpoints`.
