# A history read got no quorum in an idle log

Found by an independent tester (a model) who checked a record of clients' requests against the promises. A review found the second cause.

## How it showed

Retention had removed the log's last order. With one replica restarted and two down, `read_order_history` timed out after 20 s.

## Cause

The read starts at the session's last entry, here its opening. Two replicas answered from their caches, and the restarted one reported
it as removed.

1. If the opening was retained, the restarted replica [could not find it](bug-closed-session-not-resumed-in-idle-log.md).
2. If it was removed, the others still served it: they knew only the last removed slot, and an opening takes no slot.

## Fix

`RetentionBoundary` learns the number of the last removed entry from a `CheckpointSearch`, when a cached entry between the last removed slot
and the next order is used. The answer does not wait for it, so a cached entry needs no memory node. A client without a quorum repeats its
query, and then gets equal answers.

## Cost

While queries use such entries, a replica runs at most one search per second and query class. That includes a cluster before its first order.
A client whose opening or close is removed before it has read it can now get `kOutOfRetention`, as in a log with orders.

## Tests

`library/history_read_lacks_quorum_after_retention` and `library/history_read_lacks_quorum_for_removed_opening` timed out at `a057335`, and
now get their answer within 0.1 s. `IdleLogTest.RepeatedQueryGetsNoCachedEntryThatRetentionRemoved` failed with the boundary disabled.
