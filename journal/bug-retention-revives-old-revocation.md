# After retention, `accept-loss` repeats a superseded revocation

Found by an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.2.0, a revoked client got its key back from a second site directory. Retention removed both changes. `accept-loss` in the
first directory then revoked the client again.

**Cause.** [The earlier fix](bug-accept-loss-repeats-old-revocation.md) needs the batch of the revocation. Without it, the state equals that of a history in
which another change took the revocation's number, and there the revocation must be repeated.

**Open; no fix was attempted.** `record-registry` could log the registration while that batch is stored. Logging it without that proof would cancel a
revocation that never took effect.

**Test.** `MemoryUpgradeTest.SupersededRevocationIsNotRepeatedAfterRetention`, an expected failure.
