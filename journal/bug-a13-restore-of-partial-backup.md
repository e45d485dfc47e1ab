# A13: `restore` accepted an unfinished backup

**Found by** an independent tester (a model) of backup and restore.

**How it showed.** `restore` exited 0 for the directory that an interrupted `backup` had left. No slot of it was readable.

**Cause.** `restore` accepted any consistent store, and the index of a backup is saved at its end.

**Fix.** The manifest's mark identifier, which the backups of all releases set in their last step, is now written only after the index is durable,
and `restore` requires it. No format changed. A repeated `backup` reuses `NAME.partial-backup`, so interrupted runs do not accumulate.

An interrupted `restore` could not be repeated either, because its directory was not empty. It now skips each existing file that equals what it
would write, and refuses the directory if any other file exists. A marker file was rejected: a node that starts on the interrupted directory
would leave the marker beside live data, which a later `restore` would erase.

**Cost.** One more manifest write per backup.

**Tests.** `restore/restore_accepts_partial_backup`. `restore/interrupted_backup_and_restore` kills both commands at seeded system calls.
