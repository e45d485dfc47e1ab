# E1: five seeds reported gaps and wrong resumptions after a restore

Found by the simulator. Both causes were in its checker, and were traced at `b1a8ac1` with unchanged traffic hashes.

## Gaps: seeds 1745, 441255 and 471201

A new generation erases the slots after the shared ones from the checker's history. In a run with expired history, the subscribers
then restart at the first slot that retention must keep. Nobody read the slots in between.

| Seed | Last shared slot | Subscribers restart at |
|---|---|---|
| 1745 | 0 | 8 |
| 441255 | 191 | 206 |
| 471201 | 0 | 3 |

Exempting that range would have hidden a real loss. `check_promises` now starts a subscriber at each missing slot instead. In all
three seeds the cluster delivered the slots, and every check passed. A slot is exempt only if the cluster refuses it as out of
retention, and the retention rule allows that. It then excuses one order of unknown outcome, and no acknowledged one.

## Resumptions: seeds 82117 and 567384

A client opened its session before the loss, and got the answer about its last order after `accept-loss` had signed the next generation.
The answer was right for the session's generation, and `kHistoryChanged` followed. The checker compared it with the new history.

Each resumption now carries its generation, and is compared with the orders as they were when that generation ended. If the loss came
before a subscriber saw an order, either answer about that order passes. The old checker discarded the resumptions before a loss, so the
new one judges more of them.

## Tests

With the new checker and the product of `b1a8ac1`, all five seeds pass. `GenerationCheck.*` reproduces both schedules, and
`PlantedViolationAfterLoss.*` shows that each changed check still fails. The product is unchanged, so there is no cost.
