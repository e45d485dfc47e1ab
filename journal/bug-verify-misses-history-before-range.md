# `verify` passed a node without the history before a lost range

Found by an independent tester (a model) of [lost ranges](bug-lost-slot-hides-earlier-history.md).

**Symptom.** A node from a partial backup was "ok from slot 3176", while its peers also held slots 1 to 2,343.

**Cause.** The command compared the first slots that the nodes publish, which follow the last lost range on every node.

**Fix.** With lost ranges it compares the nodes' oldest checkpoints.

**Cost.** One more checkpoint read per node.

**Test.** `restore/verify_misses_history_before_range`.
