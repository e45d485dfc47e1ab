# E6: a slow backup kept only a short suffix

**Found by** a review of [history-tools.md](history-tools.md).

**How it showed.** With retention at its limit and `backup` stopped for 99% of the time, release 0.2.0 exited 0 with none of about 4,800 retained slots.

**Cause.** Each attempt started further on and kept the end of the first attempt, so that one had to succeed.

**Fix.** A node delays retention for the batches that an operator's `backup`, `verify` or `inspect` has yet to read. The hold ends with the link,
after 60 s without a read, and before the disk is full, so a stalled command fills no disk. Each attempt copies the whole history that is retained when
it starts. After 50 attempts that retention has overtaken, the command fails, leaves no directory, and names the remedies.

**Failed attempt.** The first fix had the attempts and no hold. On a machine with a load average of 160, the backup then failed in 42 runs of
`StoredHistoryTest.BackupAndVerifySucceedWhileRetentionRemovesHistory`, over a third of them. That test retains one second of log. No order of copying gets
the whole history at less than the log's rate.

**Cost.** History can exceed its limit during a slow backup. With only `subscriber.key` there is no hold, and such a backup needs `--from`.

**Tests.** `RetentionHoldTest.*`, `restore/slow_backup_keeps_suffix`.
