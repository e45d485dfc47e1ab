# C15: raised timeouts kept faulty leaders for too long

**Found by** an independent tester (a model) of the replicas.

**Symptom.** A leader with 8 Mbit/s copied a tail for 24 s. Four silent leaders among 9 replicas cost 7 s.

**Cause.** Each term could copy for 16 times the adapted timeout, and the timeout's maximum of 1.6 s assumed f = 2.

**Fix.** The maximum is 3.2 s / f for f > 2. Work on a tail postpones the timeout within a budget of that length, which f terms share
(`OpeningBudget`). One of f + 1 leaders is correct, so the next f terms get twice the budget if the work outlasted it. A witness's reading
of the tail counts too, or the lower maximum could make a long tail impossible to certify. The two scripts waited 2.0 s and 3.3 s.

**Cost.** If every leader needs over 1.6 s for a tail, f terms fail before the budget doubles, where one did.

**What remains.** With f = 2, two silent leaders directly after faults that raised the timeout to its maximum still take two such
timeouts. That is within 5 s of the repair, and above the 3 s that two lying leaders cost otherwise.

**Tests.** `TailCopyScenario.*`, `ElectionScenario.SilentLeaders*`, and the regression tests `replicas/slow_leader_copies_tail` and
`replicas/timeout_cap_assumes_two_liars`.
