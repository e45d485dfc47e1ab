# D6 and T1: `verify` passed a damaged disk and failed a healthy node

**Found by** an independent tester (a model) of backup and restore, and by CI.

**How it showed.** `verify` exited 0 with 1 MiB overwritten after a running node's newest checkpoint. On a busy machine it exited 1 for a node that had missed a trim,
and its test hid that by repeating the command.

**Cause.** A node served untrimmed registers from RAM. It gave the same status for damaged history and for history that it had yet to mirror.

**Fix.** `verify` asks for the registers from the disk. Damage and read errors have their own statuses, and fail the node. For a missing batch on a running node, the command waits up
to 20 s and continues where it was. A failed link no longer passes as lag.

**Failed attempt.** The first version also reread the registers of offline sources. `verify --offline` on the directories of running nodes then kept reading for over 30 s
in 2 of 5 runs. Why those reads did not end is not known. Recovery has just read these registers, so the second read was removed, and 8 of 8 runs passed.

**Cost.** `verify` takes 20 s to fail a running node that cannot mirror a batch.

**Tests.** `restore/verify_misses_recent_damage`, `StoredHistoryTest.VerifyPassesANodeThatHasMissedTrims`.
`StoredHistoryTest.BackupAndVerifySucceedWhileRetentionRemovesHistory` no longer repeats a failed `verify`. It passed 201 of 201 runs, three at a time, at load averages of
80 to 120.
