# Python's `submit` raised the session's close before the outcomes

Found by an independent tester (a model) of the clients.

**Symptom.** `on_outcome` ran 0 or 1 times for 100 orders, of which 58 had committed. Separately, 8 of 11,000 `AsyncClient`s closed with one outcome missing.

**Cause.** The outcomes were queued, `submit` raised without a dispatch, and `close` dropped the queue. In an `AsyncClient`, the outcome of a `submit` that has yet to return
waits in that queue, and the next waiting `submit` raised first.

**Fix.** Both clients dispatch before they raise the close, `close` passes on what is queued, and `pending_count` includes the queued outcomes.
`close` runs the callbacks after it has closed the native client. In the other order a callback could submit an order that is then dropped, and its poll could queue more outcomes.

**Cost.** None.

**Tests.** `library/python_submit_reports_close_before_outcomes`, `test_close_dispatches_the_outcomes_of_the_background_thread` and
`test_async_submit_raises_the_close_after_all_outcomes`. The first version of the last test passed on 0.4.0 too, since the
loss depends on which iteration of the event loop refuses the order. The run of 11,000 lifetimes was not repeated.
