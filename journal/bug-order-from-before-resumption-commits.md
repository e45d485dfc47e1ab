# An order from during a suspension committed after the resumption

Found by an independent tester (a model) of the clients.

**Symptom.** With the leader's clock 1 s behind, 5 to 7 of 10 orders that a cut-off client had accepted 0.1 s before `resume-client` committed.

**Cause.** The client let the resumption's timestamp decide that it had started later.

**Fix.** If the monotonic ages do not prove a later start, and the timestamp is within its largest error, the pending orders are refused, and a numbered client closes.
[start-evidence.md](start-evidence.md) has the rule.

**Cost.** Within 4 s of a resumption, a lagging or restarted replica can make a new client refuse the orders that it accepted before it was ready.

**Tests.** `library/order_from_before_resumption_commits`, `SessionFailureTest.OrderThatMayPrecedeTheResumptionIsRefused` and `SessionFailureTest.NumberedOrderThatMay*`.
