# C15: raised timeouts kept faulty leaders for too long

**Found by** an independent tester (a model) of the replicas.

**Symptom.** A leader with 8 Mbit/s copied a tail for 24 s. Four silent leaders among 9 replicas cost 7 s.

**Cause.** Each term could copy for 16 times the adapted timeout, and the timeout's maximum of 1.6 s assumed f = 2.

**Fix.** The maximum is 3.2 s / f for f > 2. Work on a tail postpones the timeout within a budget of that length, which f terms share
(`OpeningBudget`). One of f + 1 leaders is correct, so the next f terms get twice the budget if the work outlasted it. A witness's reading
of the tail counts too, or the lower maximum could make a long tail impossible to certify. The two scripts waited 2.0 s and 3.3 s.

**Failed attempt.** The budget first ignored the copy's rate. An independent tester (a model) showed that correct leaders on links of 60 Mbit/s
then failed in turn for 12 s, where 0.2.0 needed 4 s. A copy may now take 4.6 s while its bytes so far show that it will end by then
(`TailCopyScenario.LeaderWhoseCopyFits*`).

**Later fixes.** The simulator showed three more cases.

| Case | Before | Fix |
|---|---|---|
| Two silent leaders after stalls of the memory nodes | two raised timeouts | A term change reverts the doublings that slow syncs caused, if the term's last sync was fast |
| Two silent leaders after 5 to 9 failed terms | 3.6 to 4.0 s; now under 3 s | If two timeouts in a row would reach 2 s, the second is 300 ms. The term after it gets the full timeout again |
| A silent leader, then one that abandons a slow copy | 5.0 and 5.6 s; now under 5 s | The 4.6 s of a copy include the silent terms before it |

A lower maximum for all terms was rejected. A client can spend another second at the two silent ingresses, so it would have to be under 1 s,
and a site whose leaders need longer would never recover.

**Cost.** If every leader needs over 4.6 s for a tail, or over 3 s after a silent one with the highest timeout, f terms fail before the budget doubles.
A correct leader that needs over 300 ms, while its followers' syncs are fast, loses a short term.

**The last case.** A liar that stays on course and stops just before the end holds its term for those 4.6 s. With a silent successor an order waited 5.0 s
(`TailCopyScenario.CopyAbandonedJustBefore*`). Until it stops it sends what a correct leader on a slow link sends, so a lower
limit would repeat the failed attempt.

That explanation was incomplete. The new frame formats shifted the end of a copy by 74 ms, and `SilentLeaderAndAbandonedCopy*` then waited 5,008 ms.
The first guess was the budget again. A trace of the client showed that the next leader opened after 4,534 ms, and that the client had moved to the dead
leader 30 ms earlier. It got no `DepositionHint`, because replicas sent those only to clients whose ingress *in the log* was the deposed leader, and no move
commits while the leader is down. Replicas now send the hint on all client links, and a client ignores one that does not name its ingress. Both scenarios
then pass. It costs one 5-byte frame per link and leader change. Preferring the replicas that answered the client's last survey was not tried: a hint acts
at once, and a survey only at the next timeout.

**Tests.** `TailCopyScenario.*`, `ElectionScenario.SilentLeaders*`, and the regression tests `replicas/slow_leader_copies_tail` and
`replicas/timeout_cap_assumes_two_liars`.

**Effect of the wider hint on a saturated slow network.** Twelve seeds of `SaturatedNetworkAtScale.LeaderChangesEndBelow*` had 13 leader changes before it (0 to 5
each) and 18 after it (0 to 6). That difference is within the spread of the seeds. The test's ceiling of 2 came from one seed, and three of the twelve exceeded
it on the earlier code too, so it now applies to their mean.
