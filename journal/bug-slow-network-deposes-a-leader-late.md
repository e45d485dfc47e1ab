# A slow network deposed a correct leader late (partly open)

Found by the simulator, after a change to the memory nodes' statuses had shifted its schedule.

**Symptom.** Every replica's link carries 2.5 MB/s and is saturated. The term settled after 1.5 s, and two followers voted for `censorship` at 36 s,
in 1 of 16 seeds.

**Cause.** The padded ping times out after 250 ms, so followers require at least 543 KB/s, about what this leader commits. Only decided work
explained a wait, and the batch that is still in the leader's link is not decided. Bundles therefore counted as late, and the meters drifted towards
a vote. [Scaling the ping to all copies](bug-e22-correct-leader-deposed.md) was a wrong guess: it does not change a ping that times out.

**Fix.** The ping's excess over its nominal time is allowed without decided work. The total allowance is unchanged.

| Link | Runs with | Before | After |
|---|---|---|---|
| 2.5 MB/s | a vote after 30 s | 1 of 12 | 0 of 12 |
| 2.3 MB/s | a vote after 30 s | 8 of 12 | 0 of 12 |
| 2.1 MB/s | a leader change after 30 s | 3 of 12 | 2 of 24 |
| 2.0 MB/s | a leader change after 30 s | 9 of 12 | 1 of 12 |
| 1.4 MB/s | a leader change after 30 s | not run | 3 of 12 |

**Cost.** While its followers' pings are slow, a liar needs no padding for up to 233 ms of the 800 ms that it can add.

**Open.** Below about 2.2 MB/s the required rate still exceeds the network's. A longer timeout of the ping was not tried; it would raise what a liar can add.

**Tests.** `SlowNetworkScenario.LeaderChangesEndAndTheLinkIsUsed` is strict again; later changes had shifted its schedule, so it also passed without the fix.
The scenario of `SlowNetworkScenario.BatchInTransit*` had 2 votes without the fix. `SaturatedNetworkAtScale.LeaderChangesEndBelow*` is expected to fail.
