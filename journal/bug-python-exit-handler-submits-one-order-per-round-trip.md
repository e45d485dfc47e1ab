# During a Python program's exit, each `submit` took a round trip

Found by an independent tester (a model), in a fix that no release had.

**Symptom.** An exit handler gave a daemon thread 5 s to submit 20,000 orders, and 2,288 committed. Release 0.4.0 committed all in 0.5 s.

**Cause.** Nothing would wait for an order that was accepted during the exit, so [`submit` itself waited](python-exit.md), for each order.

**Fix.** The package registers one exit handler at its import. Until that runs, such a `submit` returns at once and a daemon thread polls. The handler
lets each of those threads wait for its orders, and joins it, so that none is inside native code when the interpreter ends.

`submit` still waits where no later wait is certain: after that handler, after an import during the exit, in a child of `multiprocessing`, and if the
interpreter refuses the thread. It also waits during the wait at the main thread's end, which a daemon thread could otherwise prolong to 10 s.

**Cost.** A handler that was registered before the import still pays a round trip per `submit`. So does any on Python 3.12, which was not run.

**Tests.** `library/python_exit_handler_submits_one_order_per_round_trip` and `test_exit_handler_delivers_its_orders_silently`.

**Still open.** The new test found an older loss. If an exit handler is the first code to import both `threading` and the package, the interpreter has
skipped its wait for threads, and the main thread counts as alive. Orders that the handler submits without a `flush` can stay unsent, and nothing is logged.
No public interface of CPython 3.11 was found that shows that exit handlers are running. `library/python_import_in_exit_handler_drops_orders` is the expected failure.
