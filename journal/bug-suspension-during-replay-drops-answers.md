# A suspension during a replay from the replicas dropped the answers

Found by an independent tester, which is a model. The member got none of 100,001 answers, and could not ask again while it was suspended.

**Cause.** `can_read_after_close` kept the reads only after a close that the client had requested.

**Fix.** It keeps them after a suspension, an expired lease and another login too. Such a connection now stays open until its replay ends.

**Test.** `gateway/suspension_during_replay_drops_answers`.
