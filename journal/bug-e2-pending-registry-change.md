# E2: a registry change that is pending during `accept-loss`

Found by the simulator, whose operator read success when `accept-loss` took the number of its pending change.

**As stated, refuted.** That operator compared the `registry_number` metric. `fenceline admin` needs a witness quorum's replies, and
a replica confirms only the change whose signature it applied. `RegistryRecoveryScenario.ChangeThatIsPendingDuringAcceptLossIsNotConfirmed`
shows the refusal. The simulated operator now uses the replies too, and the random runs no longer wait for it before a loss (T3).

**A related bug, found by review.** `accept-loss` repeated only the logged changes above the kept history's registry number. A backup
can hold an unconfirmed change whose number the cluster later gave to a confirmed revocation. That revocation was silently skipped.

**Fix.** The command compares the last logged change of each client and node with the state, and appends it again under a new
number unless it is in effect or a later key has superseded it.

**Cost.** The comparison caused [a regression](bug-accept-loss-repeats-old-revocation.md).

**Test.** `RegistryRecoveryScenario.RevocationSurvivesABackupWithAnotherChangeOfItsNumber`.
