# `status` did not show a halt

**Found by** a review (a model), as W5, and reproduced by an independent tester (a model).

**How it showed.** After `suspend-client --all`, every order was refused, and `status` printed the same as before.

**Cause.** It did not read the replicas' `suspended_clients`.

**Fix.** It prints the witnessed count, and whether the suspension is a halt, which the new gauge `halted` says. No alert was added, because a halt is deliberate.

**Cost.** None.

**Tests.** `engine/status_hides_halt`, `HealthTest.HaltAndSuspensionsAreShown`.
