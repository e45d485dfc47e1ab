# T6: `fenceline-bench --cluster` did not judge P5, and no test ran `outage_at_peak`

Found by a review. The benchmark cannot see the faults of a cluster that it did not start, so it treated the whole run as a possible
outage. It reported no violation even if the cluster halted for good.

It now requires service throughout. The cost is that a run during which the user causes an outage of over 5 s exits with 1. Inferring
outages from the nodes' metrics was rejected by argument: an overloaded node answers late, and would excuse its own stall.

**Tests.** `BenchCommandTest.HaltOfARunningClusterBreaksP5`. `WorkloadsTest` now runs `outage_at_peak` and
`leader_pause_with_hot_client`. They have their full rate only under `scripts/test-faults-at-peak`.
