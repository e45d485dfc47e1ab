# After an abandoned promotion, `accept-loss` refused at the active site

Found by an independent tester (a model).

**Symptom.** An interrupted `promote` was abandoned as documented, and trading continued. After a later loss of three disks, `accept-loss` asked for the cluster file of nodes that had never run.

**Cause.** The promotion's signed generation stayed in `operator-log`, where it looked like one that had replaced the site.

**Fix.** Once a memory majority has accepted `vote-without-standby`, the command signs a withdrawal of each such generation. `load_operator_log` omits a withdrawn generation, its report and its
start change, so no command needs a case for it. A later `promote` never completes a withdrawn generation that a minority has entered, since the old site has traded on.

Deleting the records would have needed no new format, but an older copy of the log would bring them back.

**Cost.** The record has format 8, so release 0.4.0 cannot read a log that holds one. A cluster that abandoned a promotion under 0.4.0 repeats `vote-without-standby`, which the refusal of `accept-loss` names.

**Test.** `standby/abandoned_promotion_blocks_accept_loss`.
