# A standby's replicas voted in the alerts of the active site

**Found by** an independent tester (a model).

**How it showed.** With a scraped standby, `FencelineNoFailureTolerance{role="memory"}` fired for ever on a healthy cluster, and the same alert for replicas never fired.

**Cause.** The rules that count votes had no `job` filter. Five idle replicas tolerate two replica failures and no memory node's, and were half of the votes.
`FencelineOnBackupPath` and `FencelineLeaderUnstable` had the same mistake. So had the dashboard: its medians of tolerated failures, orders and sessions included the standby's zeros.

**Fix.** Those rules and the dashboard's queries of replicas read only the job `fenceline-replica`.

**Cost.** None.

**Tests.** `engine/healthy_standby_fires_critical_alert`, `engine/standby_silences_replica_tolerance_alert`, `Alerts.EveryRuleHoldsWithAStandbyASecondClusterAndLiars`.
The dashboard's test checks only that each query still has data.
