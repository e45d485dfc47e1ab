# The newest of three clients closed

Superseded by [account-ownership.md](account-ownership.md).

An independent tester (a model) of the clients found it. Three clients of one identifier started during a pause of the replicas. The two
older ones took the next two session numbers, and the newest closed.

A client with an unacknowledged opening took any higher session number as proof that it had been superseded. Unless that session is a
[successor's](bug-late-opening-supersedes-successor.md), it now reads the first entry of the number that it tried. If that entry is
another client's, it opens the next session. Comparing only the connect times would have let a wrong clock
[reopen a superseded session](bug-superseded-client-reopens-session.md). The fix costs one query in this case.

Tests: `library/newest_client_yields_to_older` and `SessionFailureTest.LostOpeningIsRepeatedAfterTwoSessionsOfOlderClients`.
