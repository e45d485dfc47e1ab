# T2: the time to settle after a sudden peak was raised

A review found that `d3786a9` raised the limit of `LivenessTargetAtScale.PeakLoadOutOfSilence*` from 2 to 3 s, and changed no product code.

That was wrong, but it was undone before 0.2.0. `f2cb54e` made the ingress set its submission interval from the wait in its sockets too,
and tightened the test beyond its first version. The workload and the limit of 50 ms on the p99 are the same in all three.

| Commit | Time to settle | Longest wait |
|---|---|---|
| `60f3f3e` | 2 s | 1 s |
| `d3786a9` | 3 s | 1 s |
| `f2cb54e`, and now | 1.5 s | 0.5 s |

Nothing was left to fix, so there is no cost.
