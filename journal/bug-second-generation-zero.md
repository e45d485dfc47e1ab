# Mirrors and subscribers continued in a second generation 0

Found by an independent tester (a model).

**Symptom.** All five memory hosts were rebuilt from bundles with formatted directories, and traded from slot 1. The mirror and its archive served the
order of slot 38 at slot 138. A running `tail` did the same.

**Cause.** Readers resumed by batch number, and nothing tells two starts of generation 0 apart.

**Fix.** In generation 0, a learner that was without a memory majority reads its last batch again, and fails with `kCorrupt` if the first 32 bytes
differ, which hold the leader's clock. Heartbeats are empty, so it uses the last other batch. A mirror finds that batch in its log after a restart.
Hashing every batch was rejected, because subscribers do not hash and the digest is known only at checkpoints. Still open: a subscriber that restarts
from a saved position, one that moves to a new mirror of the second history, and a reader whose last batch that history has already expired. Each
needs an identifier of the first start in the formats.

**Cost.** One read of a batch after each loss of the majority. While the second history is shorter, the reader waits, and logs a warning after 5 s.

**Tests.** `history/rebuilt_hosts_splice_histories`, `history/running_readers_refuse_second_history`.
