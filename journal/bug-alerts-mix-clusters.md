# One cluster silenced the alerts of another, and no rule covered the gateway

Found by a review (a model). Four rules aggregated over every instance of a job. With a test cluster under the same job names,
`promtool test rules` showed that a stopped cluster fired none of `FencelineNotCommitting`, `FencelineNoFailureTolerance`,
`FencelineOnBackupPath` and `FencelineLeaderUnstable`.

**Options.**

- The nodes export the cluster's identifier. This needs no configuration, but a cluster whose nodes are all down exports nothing,
  and a lying replica could vote in another cluster.
- One rule file per cluster, with a selector. `absent` then works, but every user edits every rule.
- The target label `cluster` (chosen). Prometheus attaches it to `up` too, so a cluster that is down is still listed, and without
  `honor_labels` a replica cannot change it.

`absent` cannot group, so `FencelineNotCommitting` subtracts the committing clusters from those in `up`. `absent` remains for a
server without targets. Targets without the label count as one cluster, as before, and fire `FencelineClusterLabelMissing`.

**Limit.** If service discovery removes all targets of one of several clusters, no rule fires. A range over `up` would cover that
for a while, but would also raise a critical alert after every change of the label. The manual asks for static targets.

**Gateways.** Three rules read only the job `fenceline-gateway`, so a replica cannot silence them. Their delays are not measured on
real traffic.

**Tests.** `alerts_test.yml` has four new cases. Three failed with the earlier rules; the fourth keeps the `absent` branch.
