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

**Cost.** If every leader needs over 4.6 s for a tail, f terms fail before the budget doubles. A liar that stays on course and stops
just before the end holds its term for those 4.6 s, so two liars after raised timeouts can still exceed 5 s.

**Later fix.** Two silent leaders directly after stalls of the memory nodes still took two raised timeouts. A term change now reverts the
doublings that slow syncs caused, if the term's last sync was fast (`ElectionScenario.OnlyTheFirstFaultyLeader*`). Doublings that failed terms
caused stay, because a replica cannot measure their cause (`ElectionScenario.TwoSilentLeadersAfterFailedTerms*`, expected to fail).

**Tests.** `TailCopyScenario.*`, `ElectionScenario.SilentLeaders*`, and the regression tests `replicas/slow_leader_copies_tail` and
`replicas/timeout_cap_assumes_two_liars`.
