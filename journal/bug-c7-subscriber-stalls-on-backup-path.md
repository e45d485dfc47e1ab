# C7: a subscriber that reached four healthy nodes got nothing

**Found by** an independent tester (a model) of the core.

**Symptom.** The leader could not reach nodes 3 and 4, and the subscriber node 0. Orders were acknowledged, and none was delivered in 45 s.

**Cause.** On the backup path a learner must see the log on three nodes. Only the leader writes it, and no follower objected to a leader
that skipped working nodes.

**Fix.** A follower requests the next term if a node trails the decisions for 1.4 s on the backup path, although it answers a sync
in time. The measure is lag, so a liar gains nothing by writing slowly. A node counts against at most f leaders between two fast epochs.

| Option | Why not |
|---|---|
| Replicas also publish their decisions in backup epochs | It needs w replicas that decide, which a lying leader can prevent, and it leaves three copies of each order |
| Vote against any leader under which a node lags | Two slow disks would depose every leader |

**Cost.** Two nodes that answer syncs and cannot take the log's rate cost up to f leader changes.

[A later fix](bug-third-leader-starves-subscriber.md) replaced this vote by the first option.

**Tests.** `LinkCutScenario.SubscriberDecides*`, `LinkCutScenario.NodesThatNoLeaderCanWrite*`, and the regression test `core/subscriber_stalls_on_backup_path`.
