# A blocking Python client raised `RuntimeError` in a signal handler

Found by an independent tester (a model) of the clients.

**Symptom.** A SIGTERM handler's `commit` failed with "concurrent poll() invocation" after its order was accepted, and the order was never sent.

**Cause.** The handler runs inside `select.poll.poll`, and the driver reused that object.

**Fix.** Each wait has its own object. Reading the other paths for a nested call gave four more changes. A blocking sleep lasts at most 0.1 s, since the
handler can consume the event that it waits for. A reply is removed from its deque only if it is still there. The backlog is a list, which may change
during an iteration. A handler that has interrupted `submit` does not wait for the outcomes that this `submit` holds back.

**Cost.** A waiting blocking client or subscriber wakes at least ten times a second.

**Tests.** `library/python_signal_handler_call_raises`. The four further changes have no test of their own.
