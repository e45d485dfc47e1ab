# `accept-loss` counted a stored order as part of a lost range

Found by an independent tester (a model). It was listed as D8.

**Symptom.** Two nodes stored an order, crashed, and returned to install a later checkpoint. The other three disks were then lost. The order was acknowledged, and `accept-loss --keep-unproven` neither kept nor listed it.

**Cause.** There were three, and the script's page named the first. The planner took only proven batches before a lost range. The later checkpoint had retired the log that held the order, and no message read a retired log.
With both fixed, the script still failed: the node had released that log as soon as three peers showed the whole history.

**Fix.** The batches that a node stores at the start of a lost range are an unproven tail, like those at the end of the history. From format 8 on, the operator's `HistoryRequest` can read retired logs.
A node with a gap keeps them until it has written one more `region_window_bytes`, has 128 of them, or has a disk fault. Batches are not offered if they would assign a slot beyond the next checkpoint, have a lower term
than the last decided one, or are in a log that contradicts it.

**Cost.** While a node fills a gap, a restart replays up to one more window, 192 MiB by default, and retention does not free those records. Keeping the logs for the whole backfill was rejected by argument: a restart would replay hours of traffic.
After that window the node no longer stores the order, and its loss needs three more disks, as before.

**Limit.** Kept orders count as shared. A generation states one shared prefix, and ending it there would fail every consumer beyond the range and exclude every survivor. So a consumer that has read other orders in those
slots gets no error, and the command warns of that. A memory node of 0.4.0 cannot serve its retired logs.

**Test.** `history/accept_loss_drops_stored_order`.
