# C2: the leader kept a fast path that its third replica could not decide

**Found by** independent testers (models) of the replicas and of the core.

**Symptom.** With 2 replicas and 1 memory node down, one cut between a follower and a memory node stopped acknowledgments for good.

**Cause.** A replica that sees 3 nodes decides a fast epoch from w echoes, and only two replicas could write one. The leader saw
4 nodes and its own decisions, so it neither aborted nor voted.

**Fix.** A replica that cannot decide what a majority stores sends a `StarvationReport`. The leader aborts if it has such a report and
fewer than f followers have echoed on a fast quorum for 460 ms. It returns only once they do. A lying leader that ignores this is
deposed, because the followers check the echoes too (`ReplicationMonitor`).

**Failed attempt.** Aborting on late echoes alone made the path flap on slow networks, and `SlowNetworkScenario` fell to 3,684 slots
where it requires 6,000. A slow follower is no reason for the path that depends on it. A report alone would let a liar end the fast path.

**Found on the way.** A node that learned of an epoch from a peer's checkpoint, while the leader's fence was delayed, looked excluded.
The leader opened 106 rounds in 6 s to readmit it. It now waits for the fence.

**Cost.** One wait of 0.5 s when the link is cut.

**Tests.** `LinkCutScenario.*FastPath*`, `LinkCutScenario.NodesThatNoLeaderCanWrite*`, and the regression tests
`replicas/fast_path_starves_third_replica` and `core/one_cut_link_halts_fast_path`. The simulator had always healed the network before it
judged progress; its seeds now keep random tolerated cuts.
