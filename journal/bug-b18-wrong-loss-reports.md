# B18: `accept-loss` denied a loss, or shared too few slots

Found by an independent tester (a model) of backup and restore.

| Symptom | Cause | Fix |
|---|---|---|
| The command was killed after a majority had entered. Its repetition said "Nothing is lost", and 1,000 orders were | The report existed only in the killed process | It is signed into `operator-log/` before any node enters, and printed again. A generation whose parent stored no batch includes the parent's report |
| Three original disks held 5,010 slots with the echoes that decided them, and none was shared | Every sealed node counted as a possible copy of one backup | A node reports `has_original_logs`, and those nodes count separately |

The stored format did not have to change: `restore` already marks a disk as damaged, and a restored node that rejoins abstains
from the epochs of its backup. A copy is never added to originals, because it can come from one of them.

**Cost.** One more file in `operator-log/` for each generation. A damaged original still counts as a copy, which can only
lower the last shared slot.

**Tests.** `restore/repeated_accept_loss_denies_loss`, `restore/decided_slots_not_shared`, `InterruptionScenario` and
`RebootScenario.OriginalDisksProveTheirDecisionsOnTheBackupPath`. The second script now cuts the power, because cleanly stopped
disks vote without `accept-loss` since A7.
