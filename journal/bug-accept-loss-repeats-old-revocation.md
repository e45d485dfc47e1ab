# `accept-loss` repeated a superseded revocation

Found by an independent tester (a model) of the operator's tools. The [fix of E2](bug-e2-pending-registry-change.md) caused it.

**Symptom.** A client was revoked and registered again with the same key. `accept-loss` ran with an operator log from between the two, and revoked it again.
`add-client` now refuses such a key, but a history of 0.2.0 can hold the registration.

**Cause.** `key_number` changes only with the key, so the state does not show that the registration was the later change.

**Fix.** The batches do show it. For a logged change that is not in effect, the command replays the history up to that change's number. If it was in
effect there, a later change has superseded it. If that part of the history is lost or expired, nothing tells the cases apart, and the
client is locked out.

**Failed attempt.** Setting `key_number` on every registration does not help with the checkpoints that 0.2.0 has stored.

**Cost.** One checkpoint interval is replayed for each such change.

**Test.** `RegistryRecoveryScenario.RevocationThatAnUnloggedRegistrationReplacedIsNotRepeated`. The tester's script stops at `add-client`.
