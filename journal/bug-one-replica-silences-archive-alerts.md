# One replica's metrics silenced the three archive alerts

**Found by** an independent tester (a model).

**How it showed.** A replica exported each archive metric twice, with two values of the label `severity`. The rule overwrites that label, so two alerts
became equal, and Prometheus failed the whole rule. A real outage of the archive then fired nothing.

**Cause.** The three rules had no `job` filter. The earlier fix of the same attack on `FencelineLieDetected` had repaired one rule, and tested one.

**Fix.** Every selector of `packaging/alerts.yml` names its jobs. [The new rule test](alert-rule-matrix.md) applies the attack to every rule.
A rule on `prometheus_rule_evaluation_failures_total` was not added: it needs Prometheus to scrape itself, and would report the attack without stopping it.

**Cost.** Targets under other job names than the documented ones no longer fire these alerts.

**Tests.** `engine/one_replica_silences_archive_alerts`, `Alerts.EveryRuleHoldsWithAStandbyASecondClusterAndLiars`.
