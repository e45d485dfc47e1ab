# A replay waits without a timeout for unavailable history (refuted within the fault model)

A review suspected that a gateway's replay could hang, because the replicas' `ReplayQueue` has no timeout.

With at most two faulty memory nodes, each of the other three either serves a batch or answers that it is removed, and three such answers
end the replay. `gateway/replay_of_removed_history_ends` pauses two nodes and empties the replicas' caches. At `4a8d190` the replay of
removed orders got its error, and another member its answers, within 1.1 s in 3 of 3 runs.

The wait remains while no running node holds retained history, as in [E21](bug-e21-read-behind-stalled-nodes.md), where all five are
faulty. By the code, other lookups in the same queue then wait too; that was not run. Such a replay
[no longer delays](bug-logout-in-outage-drops-replay.md) the close of its session.
