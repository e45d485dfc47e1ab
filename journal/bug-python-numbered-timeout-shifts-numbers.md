# A Python timeout gave a numbered order's number to the next order

Found by an independent tester (a model) of the clients.

**Symptom.** Under a rate limit, 10 of 20 orders were refused with the number 0, the fifth committed as number 4, and no rerun matched the log.

**Cause.** A payload that timed out under back-pressure was given up, and the client stayed usable.

**Fix.** With `first_order_number`, that call raises `TIMEOUT` and every later submission raises `UNAVAILABLE`. Calls that were made earlier continue.

Two options were rejected. Keeping the payload as unknown makes the backlog unbounded, since back-pressure is its limit. Accepting a repetition of the same
payload is wrong for work such as A, A, B: the second A would pass for a retry of the first, and B would take its number.

**Cost.** A numbered program that retried `submit` after `TIMEOUT` must now connect again.

**Tests.** `library/python_numbered_timeout_shifts_numbers` and `test_no_order_takes_the_number_of_one_that_timed_out`.
