# How a restore ends exactly where it says

**Problem.** Three scripts showed `accept-loss` keeping 0, 1,102 and 1,510 slots after `restore` had printed 1,000, 1,002 and 1,310.
The point was stored, but it took effect only if a replay by the consensus rules happened to end there.

| Option | Result |
|---|---|
| End the store in a checkpoint built at the point, as the tester proposed | Rejected by argument. No replica has signed it, and its prefix is in no real log. If one such node rejoined a running cluster, it could be newer than every signed checkpoint. It also would not cure stores that 0.4.0 has restored. |
| Do that, and seal the store | Rejected: the guide's script waits for the state `waiting`. |
| Keep a log whenever the control epoch precedes the generation | Rejected by argument. An interrupted `accept-loss` gives a survivor that state too, and its log can hold abandoned batches. |
| Store the earlier generations' objects in a backup | It leaves the slots that `--keep-unproven` kept. |
| Keep the log, mark the store as restored, and check the end | Chosen. All three scripts keep their point, and so does a store that 0.4.0 restored. |

The mark is `requested_end`, which a whole restore now sets to the highest value. Entering a generation clears it, so it never protects an abandoned log.

**When the point lapses.** A restored node can rejoin an intact majority, and keeps the field. So the point counts only while its node holds no later batch.
It also lapses once a generation has started from it, which `first_operator_seal` shows; a repeated `accept-loss` would otherwise refuse its own work.
The first idea was to test whether the newest generation shares exactly that point. That is wrong: a survivor's generation does too, if the operator goes back to the last recovery.

**A longer survivor** used to win silently. Dropping its history silently would be worse, so the command refuses and names both ways on.
