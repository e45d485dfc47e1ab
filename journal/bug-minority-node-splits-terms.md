# A term that one memory node entered alone split the replicas

Found by the simulator, in seed 6362 of `4a8d190`.

## How it showed

Under tolerated link cuts, three replicas ran up to five terms ahead of the other two, and orders waited 7.3 s. A direct scenario
with the cuts in 48 arrangements missed P5 in 39, with waits of up to 16.7 s.

## Cause

The requests of three replicas met at only one memory node, which the other two did not reach.

1. The three joined that node's term, timed out in it and requested the next, with doubled timeouts. The other two later had to
   follow, one timeout per term.
2. The two still decided heartbeats on the fast path, so they suspected nothing until the log's clock lagged, after 2.5 s.
3. Each new leader continued on the fast path, on which the three could not decide. They timed out before its abort, which takes 460 ms.

## Fix

While fewer than a memory majority have entered its term, a replica does not time out, and sends `StarvationReport`s. The leader
of the earlier term then aborts, cannot open a round without that replica, and is deposed. The lowest term of a connected quorum is
never held up, because all its replicas request at least that term. A new leader that has a recent report starts on the backup path.

| Variant, one run per arrangement | Waits over 5 s |
|---|---|
| Before | 39 of 48 |
| No timeout in such a term | 4 of the 24 in which the leader reaches all voters |
| Instead, request a term in which w peers have sent a `Candidacy` | 0 of those 24, and 20 of the others |
| No timeout, and the reports | 3 of 48 |
| Also start on the backup path (kept) | 0 of 48; the longest wait is 2.6 s |

## Cost

After a report, which a liar can send, a new leader spends the hold-down on the backup path. No message or format changes.

## Tests

`LinkCutScenario.TermOfOneMemoryNode*` and `LinkCutScenario.SuccessorLeavesTheFastPath*` waited 6.9, 16.7 and 5.1 s before.
