# A paused former process took its successor's session, or repeated its order

Found by an independent tester (a model) of the clients.

**Symptom.** A numbered `submit` that was paused after its first dial superseded its live successor. An unnumbered one that was paused just after its exec delivered the order twice.

**Cause.** Numbered clients ignored the clocks, and a client was dated at `Client::connect`.

**Fix.** A numbered client yields to an open session whose process both clocks date later. `submit` dates itself by its process's start, through `Client::backdate_start`.
[start-evidence.md](start-evidence.md) has the options and the limits.

**Cost.** A paused numbered process also yields to a successor that has crashed, and must be started again.

**Tests.** `library/paused_process_takes_successor_session` and `SessionFailureTest.OldNumberedClientLeavesTheSessionToItsSuccessor`.
