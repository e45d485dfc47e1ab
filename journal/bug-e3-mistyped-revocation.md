# E3: a mistyped revocation hit another client, or none

**Found by** independent testers (models) of the network and of the admin commands.

**How it showed.** `revoke-client --client ' 011'` revoked client 9. For an unknown client the command printed "is revoked" and exited 0.

**Cause.** CLI11 reads a leading zero as octal, and the zeros were removed only at the very start of the text. The command never read the registry.

**Fix.** Every integer option of `fenceline` takes only decimal digits, and a duration refuses NaN, which passed its range check. `revoke-client` reads the
registry as in [B7](bug-b7-rekeying.md), and fails for a client that never had a key. Revoking a revoked client still succeeds, so the command can be repeated.

**Cost.** One more round trip.

**Test.** `AdminTest.MistypedClientIdentifierRevokesNobody`.
