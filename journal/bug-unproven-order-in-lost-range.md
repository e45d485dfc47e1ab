# `accept-loss` counted a stored order as part of a lost range

Found by an independent tester (a model). It was listed as D8.

**Symptom.** Two nodes stored an order, crashed, and returned to install a later checkpoint. The other three disks were then lost. The order was acknowledged, and `accept-loss --keep-unproven` neither kept nor listed it.

**Cause.** The planner took only proven batches before a lost range. The script's page named only that, but it was half of the cause: the later checkpoint had retired the log that held the order, and no message read a retired log.

**Fix.** The batches that a node stores at the start of a lost range are an unproven tail, like those at the end of the history. From format 8 on, the operator's `HistoryRequest` can read retired logs.
Batches are not offered if they would assign a slot beyond the next checkpoint, or have a lower term than the last decided one.

**Limit.** Kept orders count as shared. A generation states one shared prefix, and ending it there would fail every consumer beyond the range and exclude every survivor. So a consumer that has read other orders in those
slots gets no error, and the command warns of that. A memory node of 0.4.0 cannot serve its retired logs.

**Test.** `history/accept_loss_drops_stored_order`.
