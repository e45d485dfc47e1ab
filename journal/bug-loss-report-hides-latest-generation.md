# `accept-loss` reported the latest generation's lost slots as shared

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A generation started at slot 100 and acknowledged 500 orders. A second restore used a backup of the abandoned history up to slot 1,000.
The report said that only consumers beyond slot 1,000 get an error. Consumers were safe, but an operator would have missed 500 lost orders.

**Cause.** The report printed the slot that is shared with the generation of the restored disks.

**Fix.** It prints the slot that the signed generation shares with the latest earlier one, if that is lower, and names that generation.
`operator-log` must know of it.

**Cost.** None; the stored report is unchanged.

**Test.** `restore/loss_report_hides_latest_generation` failed before.
