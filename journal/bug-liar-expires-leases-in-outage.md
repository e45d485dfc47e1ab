# A censoring leader expired live leases while two replicas were down

Found by an independent tester (a model).

## How it showed

The leader, the only liar, dropped bundles while two other replicas were down for 14 s. The leases of 2 of 5 live clients expired.

## Cause

Two correct replicas cannot depose a leader, but their clock statements and the liar's advance the lease time. They counted
time whenever the log committed, although their bundles with the renewals did not.

## Fix

A replica counts no lease time while it votes against the leader for censorship, or while a bundle of its own, or one relayed
to it, has been undecided for 1.5 s. Liars still cannot stop the lease time while w correct replicas run: those that go on counting
get ahead of the log and vote too.

Neither condition suffices alone. A leader that decides only every 2 s earns no vote for censorship. A replica without
clients sees a peer's backlog one bundle at a time, and each can be younger than 1.5 s.

## Cost

A dead client's session closes later by the time for which bundles were late, also under overload.

## Tests

`LeaseScenario.Censorship*` and the regression test `replicas/liar_expires_leases_in_outage`, which failed at `a057335`. Without the fix, live leases expired in
each of the four scenarios.
