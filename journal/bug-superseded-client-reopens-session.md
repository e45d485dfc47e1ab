# A superseded client opened another session

An independent tester (a model) of the clients found it. A process lost its links after its opening had committed, but before the
acknowledgment. Its successor resumed, and submitted the same orders. The first process then came back, superseded the successor and committed
them again.

A client without an acknowledged opening took any other session for a conflict over the number, and tried the next. It now does so only if the
latest session has the number that it tried. A higher number belongs to a later process, so it closes. The fix has no cost.

Tests: `SessionFailureTest.SupersededOpeningIsNotRepeatedAlthoughItWasNotAcknowledged` and the regression test
`library/superseded_client_reopens_session`.
