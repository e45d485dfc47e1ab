# `tail --print-positions` ended without a position

Found by an independent tester (a model) of the clients.

**Symptom.** `--from 10 --to 20` within one batch printed the orders and no position.

**Cause.** `tail` waited for a batch count, which a subscriber has only between batches.

**Fix.** It needs only the generation. The count is optional in a position.

**Cost.** None.

**Tests.** `library/tail_omits_final_position`.
