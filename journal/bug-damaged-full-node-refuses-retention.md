# A damaged, full node took no retention rule

Found by an independent tester (a model) of the operator's tools.

**Symptom.** A full node restarted with one flipped bit in its log. It stayed `disk_full`, without the rule that would have freed its disk.

**Cause.** After damage the log continued in a new segment. That skipped the reserve, and a full disk has no room for a segment.

**Fix.** If that allocation fails, the log continues one page after the last position that the segments, the manifest or the mark show as used.

**Limit.** A missing or unreadable last segment still leaves no reserve.

**Test.** `storage/damaged_full_node_refuses_retention`, which ended with `disk_full` and no rule before.

`storage/full_node_without_last_segment` shows the limit, and is expected to fail: the node refused the rule and stayed `disk_full`.
