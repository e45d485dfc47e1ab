# `pending_count` never fell in a loop that only slept

Found by an independent tester (a model), in a fix that no release had.

**Symptom.** With `on_outcome`, `while client.pending_count: time.sleep(0.01)` never ended. It ended in 0.4.0.

**Cause.** [An earlier fix](bug-python-submit-reports-close-before-outcomes.md) counted the outcomes that wait for `on_outcome`, so that a loop with `poll`
ends after the last callback. Only a method ran the callbacks, and the property was none.

**Fix.** The blocking client's property polls if callbacks are due, and then counts. The client's own checks and messages count without a poll.
Returning the native count again would end the loop with `poll` too early.

**Cost.** Reading the property can run `on_outcome`, and raise its exception.

**Tests.** `library/python_pending_count_never_reaches_zero`, and `test_pending_count_reaches_zero_after_the_last_callback` for both loops.
