# B14: orders after an outage were dated at its start

**Found by** independent testers (models) of the replicas and of the core.

**Symptom.** Orders were dated 13 to 18 s before their submission after outages of 15 to 20 s, without a liar.

**Cause.** The log's time is capped by the replicas' clock statements, and the leader appended bundles before new statements had
raised the cap. A statement needs a higher batch count than the last, which neither a stalled nor a restarted replica had.
With f below the maximum, stopped replicas also outvoted the running ones for two rounds of statements.

**Fix.** After 2 s without service, the leader withholds bundles while the log's time is over 4 s behind its clock, for at most 3 s
(`ClockRecovery`). A statement carries the decided batch count instead of the applied one, and a replica states its clock again at
the first decision after an outage.

**Failed attempts.** Accepting a later time at an equal batch count let a replayed statement win, which an existing test caught.
A wait that stayed armed for the whole 3 s deposed a leader whose clock stepped just after the start; it now ends once the time is current.

**Cost.** If f is below the maximum and at least half of the replicas stay down after an outage, orders wait about 2 s for their statements
to expire. A leader whose clock is over 4 s ahead of the quorum's delays the first orders after an outage by up to 3 s.

**Tests.** `LogTimeScenario.OrdersAfterAnOutage*`, `LogTimeRecoveryScenario.*`, and the regression tests
`replicas/stale_timestamps_after_outage` and `core/timestamps_stale_after_outage`.
