Superseded by [operator-log-baseline.md](operator-log-baseline.md) where this entry leaves a case open.

# After retention, `accept-loss` repeats a superseded revocation

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.2.0, a revoked client got its key back from a second site directory. Retention removed both changes. `accept-loss` in the
first directory then revoked the client again.

**Cause.** [The earlier fix](bug-accept-loss-repeats-old-revocation.md) needs the batch of the revocation. Without it, the state equals that of a history in
which another change took the revocation's number, and there the revocation must be repeated.

**Open.** A change is logged only after it commits, so within one generation its number would prove it. But 0.2.0 continued the numbers
across generations, and a second site directory's log need not name the generation. The same log and state then also arise where the revocation was
lost, and skipping it would readmit a revoked key. `record-registry` could log the registration, but only while that batch is stored; that was not built.

**Test.** `MemoryUpgradeTest.SupersededRevocationIsNotRepeatedAfterRetention`, an expected failure.
