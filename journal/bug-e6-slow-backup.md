# E6: a slow backup kept only a short suffix

**Found by** a review of [history-tools.md](history-tools.md).

**How it showed.** With retention at its limit and `backup` stopped for 99% of the time, release 0.2.0 exited 0 with none of about 4,800 retained slots.

**Cause.** Each attempt started further on and kept the end of the first attempt, so that one had to succeed.

**Fix.** Each attempt copies the whole history that is retained when it starts. After 50 attempts that retention has overtaken, the command fails,
leaves no directory, and names the remedies.

**Not chosen.** No order of copying gets the whole history at less than the log's rate, unless the nodes hold retention off. A stalled reader
would then fill every disk.

**Cost.** A backup that is slower than the log now needs `--from`.

**Test.** `restore/slow_backup_keeps_suffix`.
