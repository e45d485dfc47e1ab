# C3: a duplicate process resigned for the real replica

**Found by** independent testers (models) of the operator's commands and of the replicas.

**Symptom.** After SIGTERM to second processes of four replicas, one crash gave over 20,000 terms in 21 s and no acknowledgment.

**Cause.** A `Resignation` on any link marked the replica, and only a new outgoing link cleared the mark. The link to the real process never closed.

**Fix.** The mark belongs to the link that carried it. The outgoing link, which leads to the replica's address, overrides the others.
A process that shuts down resigns on all of its links, later ones included.

**Cost.** None is known.

**Tests.** `ElectionScenario.ShutdownOfDuplicateProcessesResignsNoOtherProcess`, and the regression tests `admin/resigned_marks_halt_trading`,
`admin/moved_replica_stays_resigned` and `replicas/stopped_twin_resigns_survivor`.
