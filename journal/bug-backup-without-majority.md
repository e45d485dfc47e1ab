# `backup` exited 0 without the acknowledged orders, and three faults near it

All four were first found by reading. Each was reproduced at `308cd93` before it was changed.

## No intact majority

**Symptom.** With two of five nodes readable, `backup` wrote 100 of 200 acknowledged orders, printed a warning and exited 0. A scheduled job sees only the exit code.

**Fix.** It fails before it copies anything, names the nodes, and leaves no directory. `--allow-incomplete` restores the old behaviour, for an operator who wants to save what
is left. A later snapshot of the same run may lack a majority, as during a rolling restart. It suffices if it proves all batches decided that the first one required.

**Tests.** `restore/incomplete_backup_succeeds` and `restore/stale_copies_pass_as_majority`.

## A share that maps owners

**Symptom.** On NFS with `root_squash`, or an emulation of it, every backup failed with "is not a directory of this user", for the directory that it had just created.

**Cause.** Two checks compared the owner with the effective user. The second came from using the output as the store's runtime directory.

**Fix.** A directory that the command has created needs no check. One that an interrupted run left must have the owner that a new file beside it gets. The store's ring is
anonymous memory, so nothing on the share is mapped.

**Test.** `restore/backup_refuses_mapped_owner`. No real NFS server was used.

## A full output disk

**Symptom.** The error blamed `runtime_directory in cluster.toml`, and `DIR.partial-backup` stayed. That was the ring's file too. The error now names `--output`, and a writer that fails to open
removes the directory, unless another backup holds its lock.

**Test.** `restore/full_backup_disk_blames_runtime`.

## `--offline` believes its directories

A copy of all five directories after 100 of 200 orders gave a backup of 100, with exit code 0 and no warning. That has no fix. In one execution the cluster stops for good
after the copy. In another it starts again and trades. The copies are the same bytes, and `--offline` reads nothing else.

The default is safe: without `--offline`, a directory never counts toward the majority, so `backup` now fails on the same copies. `--offline` is the
operator's statement that the directories are current, and its help text says so.
