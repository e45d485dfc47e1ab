# A removed standby's mirror disabled the fence

Found by an independent tester (a model). The removed standby's host booted again. After a truthful unplanned promotion of its successor,
the old site got permission from that mirror, and both sites acknowledged slot 201.

**Cause.** A memory node stored the list of whichever mirror had connected last.

**Fix.** The operator's signature [numbers the list](mirror-grants.md), and only a higher number replaces it.

**Test.** `standby/removed_standby_disables_fence` fails at `3e9b97f8`. `StandbyGrantTest.*` has the cases of a mirror that is not the standby's, and of another mirror's hold.
