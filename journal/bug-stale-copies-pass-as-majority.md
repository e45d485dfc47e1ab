# Old copies of data directories passed as an intact majority

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The memory nodes had moved to new hosts, and were unreachable. `backup` read their former directories under `DIR/data`, and
exited 0 without a warning, with 1,000 of 10,000 acknowledged orders. `verify` exited 0.

**Cause.** The commands fall back to the directory of a node that does not answer, and took an intact directory for a current one.

**Fix.** Such a directory still supplies batches, but does not count toward the majority that suppresses the warning, and `verify` fails its node.
With `--offline` the operator states that the directories are current. A running process that its peers report as replaced is not read.

**Not chosen.** Comparing key versions or marks: a replacement without `--host` keeps the directory, and the old host keeps a matching mark.

**Cost.** `verify` of a stopped node needs `--offline`.

**Test.** `restore/stale_copies_pass_as_majority`.
