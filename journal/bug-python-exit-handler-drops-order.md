# An order from a Python `atexit` handler was accepted and never sent

Found by an independent tester (a model) of the clients.

**Symptom.** `submit` returned a number, the exit code was 0, and the log lacked the order.

**Cause.** The only wait at the exit was the interpreter's join of the background thread, which precedes the `atexit` handlers.

**Fix.** Once the program is ending, `submit` starts no thread and waits for the first outcome itself; see [python-exit.md](python-exit.md).

**Cost.** Each such `submit` takes a round trip. `commit_all` pipelines many.

**Tests.** `library/python_exit_handler_drops_order` and `test_exit_logs_the_orders_without_an_outcome`.
