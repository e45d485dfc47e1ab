# An opening discarded signatures that arrived late

Found by the simulator, when an unrelated change shifted
`ConsensusScenario.OpeningSlowerThanTheTimeoutCausesNoElectionLoop`.

## How it showed

With 260 ms between replicas, a term timed out although it lasted longer than an opening needs.

## Cause

After a quarter of its timeout the leader tried another read set. If that gave another opening, the replies to the first
no longer matched.

## Fix

`EpochOpener` keeps the signatures of each attempt, and returns to one that reaches a quorum.

A tester (a model) suspected that false `ReachabilityReport`s could prevent an opening. Fixed false reports did not, in the
simulator. By the code, two liars could take turns, because one signature cleared the record of a missing one. The
record now stays, and attempts that depend on reports time out sooner.

## Cost

The leader reads the tail again when it returns to an earlier attempt.

## Tests

`ElectionScenario.SignaturesThatArrive*` and `LinkCutScenario.FalseReachability*`.
