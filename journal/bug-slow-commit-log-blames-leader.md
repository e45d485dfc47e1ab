# A follower that was paused for 50 ms blamed the leader

**Found by** a review (a model), as W11, and reproduced by an independent tester (a model).

**How it showed.** After 7 of 8 pauses of an idle follower, its log said "mostly waiting for the leader".

**Cause.** A replica notices its own pause by a missed deadline, and an idle follower's next one was up to 50 ms away.

**Fix.** A leader that was silent resumes with one heartbeat. If two of one epoch arrive together after the silence, the leader kept writing, and the follower drops the blame.
It names nobody, because it cannot tell its own short pause from late reports.

| Option | Verdict |
|---|---|
| A deadline for the moment when the heartbeat is 5 ms overdue | Built first. The follower named itself in 8 of 8 pauses. But each further round draws from the simulator's random source, so every scenario got a new schedule, and 3 of about 880 failed (below) |
| Kernel timestamps of the frames | They would have to pass through TLS, the datagram path and the I/O threads, and the simulator could not test them |
| Count the heartbeats | Chosen. It changes no event |

Those three were `RaisedTimeoutScenario.EarlyMovesOfEarlierOrdersDoNotLimitThoseOfTheNext`, `SessionScenario.DepositionWithdrawsTheHintToThatLeader` and
`TurnaroundScenario.LeaderThatServesOnlyRelayedBundlesIsHarmless` ("client 4 is 74378 us behind client 0"). They were not traced. They seem to hold only for some schedules.

**Cost.** A short pause of an idle follower, which delays no order, can go unlogged.
One that starts between the reports of one write can still be blamed on the memory nodes whose reports were outstanding; 1 of 24 simulated pauses did that.

**Tests.** `engine/slow_commit_log_blames_leader`, `SlowCommitScenario.IdleFollowerDoesNotBlameTheLeaderForItsOwnShortPause`, `SlowCommitScenario.IdleFollowersBlameTheLeaderForItsShortPause`.
