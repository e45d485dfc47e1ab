# Elections chose successors that could not lead

Found by the simulator, in seeds 438, 2191, 3706 and 5325 of commit `1f4fde6`.

## How it showed

Under lasting link cuts, orders waited 6.6 s with f = 2, and until the end of the run with f = 0.

## Cause

A replica requested the term of any peer to which it had a link, even one that reached no memory majority. Each such
term cost a doubled timeout. With f = 0 the isolated leader that had just been deposed then timed out too, and its
higher request won.

## Fix

A replica pings the memory nodes in each term, and sends its peers a `Candidacy` once a majority has answered.
Succession skips replicas without one. With f = 0, a replica without a memory majority requests no term, and one whose
bundles are late requests its own.

## Options and remainders

A candidacy lasts for its term, so the first successor after new cuts can still be unfit. It costs one timeout.

## Cost

One ping per memory node and one message per replica link, for each replica and term.

## Tests

`LinkCutScenario.SuccessionSkips*` and `LinkCutScenario.WithoutLiarsAnIsolatedLeaderDoesNotRegain*`.
