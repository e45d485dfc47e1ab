# A deferred trim needed a replica again

Found by the [review of changed tests](changed-tests.md). Three nodes that together held a checkpoint's history assembled it only once a replica ran.

**Cause.** A node defers a trim across a gap while it sees no voting majority. It also put off the request for the checkpoint's state.

**Fix.** It fetches the state at once, and defers only the installation. A new trim request discards that state, so that an old checkpoint cannot
block a newer one.

**Cost.** One state in RAM, and one transfer for each deferred checkpoint.

**Test.** `HistoryTest.SurvivorsAssembleAHistoryWhoseTrimReachedOnlyAMinority`.
