# A Python client stopped sending 10 s after the main thread had returned

Found by an independent tester (a model) of the clients.

**Symptom.** A worker thread submitted 150 orders under a rate limit. 101 were delivered, and the program exited with 0 and no message.

**Cause.** The background thread took the end of the main thread for the end of the program.

**Fix.** The program ends when no non-daemon thread of the application is left. What is pending after the wait is logged.
[python-exit.md](python-exit.md) has the design.

**Cost.** None.

**Tests.** `library/python_worker_thread_drops_orders`.
