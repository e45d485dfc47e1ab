# A Python program did not exit while a daemon thread waited in `flush`

Found by an independent tester (a model) of the clients.

**Symptom.** In an outage the program was still running after 30 s. With a daemon thread that kept submitting and no fault, the exit took 10 to 20 s.

**Cause.** The background thread tested its deadline only under the lock, which `flush` holds. Each further `submit` could start a thread with a new deadline.

**Fix.** The thread takes the lock with a timeout and only to poll, and none starts once the program is ending. The two exits took 10.1 s and 0.1 s.

**Cost.** None.

**Tests.** `library/python_exit_hangs_beside_daemon_thread`.
