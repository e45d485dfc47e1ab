# B17: an idle, superseded client's order stayed unknown

An independent tester (a model) of the library found it. A client idled until retention removed its last entry, was superseded, and then
submitted. The order stayed unknown, although it could never commit.

To learn where its session had ended, the client read the session's last record, which was removed. It now asks directly for the attestations of
its pending entries. A replica knows the last sequence number from its state, and reads no record below the range. That also saves a round trip.

**Cost.** Not measured. [A remainder](bug-twice-superseded-order-stays-unknown.md) was found later.

Tests: `SessionFailureTest.SupersededClientNeedsNoAcknowledgedEntryToRefuseAnOrder`,
`QueryServiceTest.AttestsThatASessionEndedEvenIfItsEntriesAreRemoved` and the regression test `library/idle_client_order_stays_unknown`.
