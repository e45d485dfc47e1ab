# A member that leaves around a planned promotion gets no close with its cause

Found by an independent tester, which is a model. A logout in the pause, and a gateway's crash or SIGTERM just before it, all show as `new_generation`. One page advised engines to ignore that cause, which kept those members' orders for ever.

**Cause.** `start_generation` closes every session and discards the leases and the deferred handovers.

**Not fixed.** To defer these closes, the log's state must know that the promotion is planned, which no entry of format 7 states. Changed events would also renumber the drop copies
of gateways that run different releases. That needs a new log format.

The advice is removed. An engine that cancels for every cause but `handed_over`, as the example does, cancels these members' orders, and those of all others.
`gateway/promotion_hides_disconnect` remains an expected failure.

**Review.** Checked by a model that did not write it: this is no proof, and claims none. An entry of log format 8 that marks a planned promotion is left to try.
