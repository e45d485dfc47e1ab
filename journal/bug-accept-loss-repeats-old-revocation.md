# `accept-loss` repeated a superseded revocation

Found by an independent tester (a model) of the operator's tools. The [fix of E2](bug-e2-pending-registry-change.md) caused it.

**Symptom.** A client was revoked and registered again with the same key. `accept-loss` ran with an operator log from between the two, and revoked it again.

**Cause.** `key_number` changes only with the key, so the state does not show that the registration was the later change.

**The trigger is gone.** Since B7, `add-client` refuses a key that the client has had, and the tester's script stops at that command.
A change that set `key_number` on such a registration was therefore dropped.

**Remainder.** A client that 0.2.0 registered again with its old key is revoked again if the operator's log has the revocation and lacks that
registration. The stored state cannot tell this from a displaced revocation, so the command errs towards the lockout. Give the client a new key.
