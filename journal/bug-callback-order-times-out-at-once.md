# An order from a slow callback timed out after 0 ms

Found by an independent tester (a model) of the clients.

**Symptom.** A callback blocked for 1.5 s and submitted an order with a timeout of 1 s, which was refused at once on a healthy cluster.

**Cause.** Orders and reads were dated with the start of the poll's round. The same time decided whether the proof of the log's time was current, so a callback
that blocked through `rotate-stream-key` could seal an order under the old key.

**Fix.** `ClientContext::get_call_time` dates the application's calls, with `CLOCK_MONOTONIC_COARSE` where that is later than the round. The proof is compared with the
newest order's time. `rotate-stream-key` waits 10 ms longer, for that clock's tick.

Advancing the round's time instead was rejected by argument: the rest of the round would see expired timers with the replies still unread, and blame the ingress.

**Cost.** One read of the coarse clock for each order; not measured.

**Tests.** `library/callback_order_times_out_at_once` and `SessionFailureTest.OrderOfASlowCallbackWaitsForANewTimeProof`. The rotation was not reproduced with real processes.
