# D7: `vote-from-disk` and `set-retention` exited 0 after a refusal

Found by an independent tester (a model) of storage. The node for which the command was run refused it, and
the command printed only a warning.

**Cause.** `vote-from-disk` needed one confirmation, which every voting node gives. `set-retention` needed a
majority, which the nodes with free space gave.

**Fix.** Both need every reachable node, and at least a majority. It costs nothing.

**Test.** `storage/vote_from_disk_exits_zero`. No test makes a node refuse `set-retention`, because a full
node now accepts it ([C5](bug-c5-full-disk-reserve.md)).
