# U12: a client that started after `resume-client` was refused as stale

Found by an independent tester (a model) of the clients.

**Symptom.** With the leader's clock 1.5 s ahead and one lagging replica, 7 of 8 such processes closed. Ten of 50,000 simulator seeds failed, although they retried three times.

**Cause.** One low age sufficed to let the timestamp decide. Replicas also kept one age for the resumptions of all clients.

**Fix.** Replicas keep the age for each client. Within its largest error, the timestamp closes a client only if no replica of the quorum contradicts it; see
[start-evidence.md](start-evidence.md).

**Cost.** Up to two more status queries for a client that starts within 4 s of its resumption.

**Tests.** `library/client_after_resumption_refused_as_stale` and `SessionFailureTest.LaggingReplicaAndFastLeader*`. The simulator's clients no longer retry after a resumption.
