# An older copy of `operator-log` readmitted a revoked key in silence

Found by an independent tester (a model). It was listed as K1.

**Symptom.** The operator's directory was copied with a backup, a client was revoked, and all disks and the directory were lost. `accept-loss` from the copy printed no diagnostic, and the client traded again.

**Cause.** Any log with the mark of `init` counted as complete.

**Fix.** `accept-loss` and the unplanned `promote` compare the log with the surviving history, which now includes every mirror and archive. They refuse a log that lacks a registry change of that history,
or a generation that only a mirror or an archive has. A revocation that any readable source holds stays in effect, after [a later fix](bug-earlier-restore-readmits-revocation.md) also beyond the end of a restore to an earlier slot.

**Limit.** Take two executions that are equal up to the copy and the backup. In one, a client is then revoked; in the other, nothing happens. Every disk, mirror and archive and the original directory are lost in both.
The command reads the same bytes, so it cannot revoke the client in one and admit it in the other. Refusing every client would stop each recovery. It names the log's last change in a warning whenever no intact majority votes.

**Tests.** `history/accept_loss_checks_operator_log` and `history/stale_operator_log_readmits_key`.
