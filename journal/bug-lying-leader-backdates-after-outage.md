# A lying leader dated orders at the start of a past outage (partly open)

Found by an independent tester (a model) of [the fix of B14](bug-b14-stale-timestamps-after-outage.md).

## How it showed

After an outage of 20 s, a leader that withheld clocks dated orders 22 s before their submission, for about 0.5 s until
it was deposed.

## Cause

Only the leader waited for a current time. Correct ingresses submitted, and correct replicas acknowledged, while it was
stale.

## Fix

Every replica now waits: it submits no bundle, and holds back its MACs for other ingresses. The wait of 3 s starts again
at each of the next f terms, so it outlasts f lying leaders. Once an order has been acknowledged, the log's time is at
most 4 s behind its submission. The state machine is unchanged, so stored histories replay as before.

## Options and remainders

A lying leader can still backdate an order that reaches a lying ingress before acknowledgments resume. On the fast path
no correct replica takes part in that decision. A fix needs a submission time in each entry, and so a new log format and
a rule for clients with wrong clocks; it was not tried.

A wait without a limit was rejected: liars could keep the lag where only one correct replica objects, and stop trading
without a leader change.

## Cost

After an outage, each lying leader delays service until it is deposed. A replica whose clock is over 4 s ahead serves no
order for 3 s after its start or an outage, and for up to f + 1 times as long if leaders change meanwhile.

## Tests

`LogTimeScenario.Lying*` and the regression test `replicas/lying_leader_backdates_after_outage`.
`LogTimeScenario.LyingLeaderBackdatesNoOrderOfItsOwnIngress` is expected to fail.
