# No alert fired when service discovery removed a cluster's targets

**Found by** a review (a model), as W11, and first reproduced by an independent tester (a model).

**How it showed.** With two clusters in one Prometheus, all series of one ended, and no rule fired.

**Cause.** Four rules listed the clusters from the current `up`.

**Fix.** They also list those of the last day. Three details came from trying to break that:

- The range reads no job of replicas. A replica can export its own series named `up`, thousands of new ones at each scrape, and a range of a day over those could make the rule time out.
- The range omits targets without the label `cluster`. Otherwise following the runbook of `FencelineClusterLabelMissing` would page for a day.
- A promotion and `remove-standby` end the standby's targets on purpose. `FencelineStandbyBehind` therefore uses the range only while the memory nodes know of a standby.

**Cost.** Retiring or renaming a cluster, or removing its last mirror or gateway, fires a critical alert for a day. Prometheus sees the same series as after a fault, and the alarm is the safer default.
After that day, a cluster that has stayed away is forgotten.

**Tests.** `engine/not_committing_alert_misses_removed_cluster`, and six faults of `Alerts.EveryRuleHoldsWithAStandbyASecondClusterAndLiars`.
