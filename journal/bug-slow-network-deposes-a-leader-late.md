# A slow network deposes a correct leader late

Found by the simulator, after a change to the memory nodes' statuses had shifted its schedule.

**Symptom.** Every replica's link carries 2.5 MB/s and is saturated. The term settles after 1.5 s, and two followers vote for `censorship` at 36 s.
Of the seeds 1 to 16, only the test's own seed, 1, failed. The other seeds were not run before the change.

**Open.** The cause was not analysed, and no fix was attempted.

**Test.** `SlowNetworkScenario.LeaderChangesEndAndTheLinkIsUsed`. One further term is an expected failure; more terms, or a low throughput, still fail it.
