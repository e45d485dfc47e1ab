# `accept-loss` used mirrors and archives only directly after the nodes' end

Found by independent testers (models). The second form was listed as D3.

**Symptom.** One damaged interval on the only survivor was declared lost, although the running mirror and its archive held it. A mirror whose history started after the restored backup,
or that was in a later generation, could only be given up, with the newest orders. The same held for an unplanned promotion.

**Cause.** Lost ranges were computed from the memory nodes alone, and only a node's checkpoint could start the kept history.

**Fix.** The mirrors and archives supply checkpoints and batches wherever the nodes lack them, and the command copies those intervals. If every node has a later checkpoint, so that none can take them, it refuses.
See [one-planner.md](one-planner.md).

**Cost.** The command's time grows with the history that it copies.

**Tests.** `history/accept_loss_ignores_mirror_for_lost_range`, `history/accept_loss_cannot_keep_mirror_after_gap`, `history/accept_loss_checks_operator_log` and `standby/promotion_keeps_history_after_gap`.
