# Input of `promtool test rules`. The instance "liar" exports whatever could silence a rule.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 15s

tests:
  - name: one liar silences no alert
    interval: 1m
    input_series:
      - { series: 'fenceline_committing{job="fenceline-memory", instance="m0"}', values: 0x5 }
      - { series: 'fenceline_committing{job="fenceline-replica", instance="liar"}', values: 1x5 }
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", instance="r0", role="replica"}'
        values: 0x5
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", instance="r1", role="replica"}'
        values: 0x5
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", instance="liar", role="replica"}'
        values: 2x5
      - { series: 'fenceline_fast_path{job="fenceline-replica", instance="r0"}', values: 0x5 }
      - { series: 'fenceline_fast_path{job="fenceline-replica", instance="r1"}', values: 0x5 }
      - series: 'fenceline_fast_path{job="fenceline-replica", instance="liar", copy="1"}'
        values: 1x5
      - series: 'fenceline_fast_path{job="fenceline-replica", instance="liar", copy="2"}'
        values: 1x5
      - series: 'fenceline_fast_path{job="fenceline-replica", instance="liar", copy="3"}'
        values: NaN NaN NaN NaN NaN
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", instance="r0", cause="timeout"}'
        values: 0+2x5
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", instance="r1", cause="joined"}'
        values: 0+2x5
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", instance="liar", cause="joined"}'
        values: 0x5
      # Series that differ only in `severity` would collide and fail a rule that keeps that label.
      - series: 'fenceline_lies_detected_total{job="fenceline-replica", instance="r0", kind="censorship"}'
        values: 0+1x5
      - series: 'fenceline_lies_detected_total{job="fenceline-replica", instance="liar", severity="a"}'
        values: 0+1x5
      - series: 'fenceline_lies_detected_total{job="fenceline-replica", instance="liar", severity="b"}'
        values: 0+1x5
    promql_expr_test:
      - expr: &firing_alerts count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="FencelineNotCommitting"}', value: 1 }
          - { labels: '{alertname="FencelineNoFailureTolerance"}', value: 1 }
          - { labels: '{alertname="FencelineOnBackupPath"}', value: 1 }
          - { labels: '{alertname="FencelineLeaderUnstable"}', value: 1 }
          - { labels: '{alertname="FencelineLieDetected"}', value: 1 }
          - { labels: '{alertname="FencelineLeaderLate"}', value: 1 }

  - name: a rolling restart fires no alert
    interval: 1m
    input_series:
      - &committing
        { series: 'fenceline_committing{job="fenceline-memory", instance="m0"}', values: 1x20 }
      - { series: 'fenceline_term{job="fenceline-memory", instance="m0"}', values: 0+2x5 }
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", instance="r0", cause="transfer"}'
        values: 0+2x5
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", instance="r0", cause="timeout"}'
        values: 0x5
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", instance="r0", role="replica"}'
        values: 1x5
    promql_expr_test:
      - { expr: *firing_alerts, eval_time: 5m, exp_samples: [] }

  - name: failed, low and quickly filling disks fire alerts
    interval: 1m
    input_series:
      - *committing
      - series: 'fenceline_state{job="fenceline-memory", instance="m0", state="disk_hung"}'
        values: 1x20
      - { series: 'fenceline_disk_space_low{job="fenceline-memory", instance="m1"}', values: 1x20 }
      - series: 'fenceline_disk_available_bytes{job="fenceline-memory", instance="m2"}'
        values: 2000-10x20
      - series: 'fenceline_disk_available_bytes{job="fenceline-memory", instance="m3"}'
        values: 2000-1x20
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FencelineDiskFailed"}', value: 1 }
          - { labels: '{alertname="FencelineDiskFilling"}', value: 2 }

  - name: a healthy cluster silences no alert of another
    interval: 1m
    input_series:
      - { series: 'up{cluster="live", job="fenceline-memory", instance="m0"}', values: 1x5 }
      - { series: 'up{cluster="test", job="fenceline-memory", instance="m1"}', values: 1x5 }
      - { series: 'up{cluster="down", job="fenceline-memory", instance="m2"}', values: 0x5 }
      - { series: 'fenceline_committing{cluster="live", job="fenceline-memory"}', values: 0x5 }
      - { series: 'fenceline_committing{cluster="test", job="fenceline-memory"}', values: 1x5 }
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", cluster="live", instance="r0", role="replica"}'
        values: 0x5
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", cluster="test", instance="r1", role="replica"}'
        values: 2x5
      - series: 'fenceline_tolerable_failures{job="fenceline-replica", cluster="test", instance="r2", role="replica"}'
        values: 2x5
      - series: 'fenceline_fast_path{job="fenceline-replica", cluster="live", instance="r0"}'
        values: 0x5
      - series: 'fenceline_fast_path{job="fenceline-replica", cluster="test", instance="r1"}'
        values: 1x5
      - series: 'fenceline_fast_path{job="fenceline-replica", cluster="test", instance="r2"}'
        values: 1x5
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", cluster="live", instance="r0"}'
        values: 0+2x5
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", cluster="test", instance="r1"}'
        values: 0x5
      - series: 'fenceline_leader_changes_total{job="fenceline-replica", cluster="test", instance="r2"}'
        values: 0x5
      - series: 'fenceline_lies_detected_total{job="fenceline-replica", cluster="live", kind="censorship"}'
        values: 0+1x5
      - series: 'fenceline_lies_detected_total{job="fenceline-replica", cluster="live", kind="other"}'
        values: 0+1x5
    promql_expr_test:
      - expr: &firing_alerts_by_cluster count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="FencelineNotCommitting", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineNotCommitting", cluster="down"}', value: 1 }
          - { labels: '{alertname="FencelineNodeDown", cluster="down"}', value: 1 }
          - { labels: '{alertname="FencelineNoFailureTolerance", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineOnBackupPath", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineLeaderUnstable", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineLieDetected", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineLeaderLate", cluster="live"}', value: 1 }

  - name: gateways fire alerts, which neither another cluster nor a liar silences
    interval: 1m
    input_series:
      - *committing
      - { series: 'up{cluster="live", job="fenceline-gateway", instance="g0"}', values: 1x5 }
      - { series: 'up{cluster="test", job="fenceline-gateway", instance="g1"}', values: 1x5 }
      - { series: 'up{cluster="test", job="fenceline-gateway", instance="g2"}', values: 0x5 }
      - { series: 'up{cluster="down", job="fenceline-gateway", instance="g3"}', values: 0x5 }
      - { series: 'fenceline_gateway_healthy{cluster="live", job="fenceline-gateway"}', values: 0x5 }
      - { series: 'fenceline_gateway_healthy{cluster="live", job="fenceline-replica"}', values: 1x5 }
      - { series: 'fenceline_gateway_healthy{cluster="test", job="fenceline-gateway"}', values: 1x5 }
      - series: 'fenceline_gateway_drop_copy_ready{cluster="live", job="fenceline-gateway"}'
        values: 0x5
      - series: 'fenceline_gateway_drop_copy_ready{cluster="test", job="fenceline-gateway"}'
        values: 1x5
      - series: 'fenceline_gateway_logins_total{cluster="live", job="fenceline-gateway", result="failed"}'
        values: 0+1x5
      - series: 'fenceline_gateway_logins_total{cluster="test", job="fenceline-gateway", result="invalid"}'
        values: 0+1x5
    promql_expr_test:
      - expr: *firing_alerts_by_cluster
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="FencelineNoHealthyGateway", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineGatewayUnhealthy", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineDropCopyUnavailable", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineGatewayLoginsFailing", cluster="live"}', value: 1 }
          - { labels: '{alertname="FencelineNodeDown", cluster="test"}', value: 1 }
          - { labels: '{alertname="FencelineNoHealthyGateway", cluster="down"}', value: 1 }
          - { labels: '{alertname="FencelineNodeDown", cluster="down"}', value: 1 }

  - name: a target without the label cluster fires an alert
    interval: 1m
    input_series:
      - *committing
      - { series: 'up{job="fenceline-memory", instance="m0"}', values: 1x5 }
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="FencelineClusterLabelMissing"}', value: 1 }]

  - name: a server without targets fires an alert
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="FencelineNotCommitting"}', value: 1 }]

  - name: a lagging mirror warns, and the loss of the last current one is critical
    interval: 1m
    input_series:
      - *committing
      - { series: 'up{job="fenceline-mirror", cluster="a", instance="x0"}', values: 1x10 }
      - { series: 'up{job="fenceline-mirror", cluster="a", instance="x1"}', values: 1x10 }
      - { series: 'fenceline_lag_seconds{job="fenceline-mirror", instance="x0"}', values: 0 0 5x8 }
      - { series: 'fenceline_current{job="fenceline-mirror", cluster="a"}', values: 1x5 0x4 }
    promql_expr_test:
      - { expr: *firing_alerts, eval_time: 1m, exp_samples: [] }
      - expr: *firing_alerts
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="FencelineMirrorLagging"}', value: 1 }]
      - expr: *firing_alerts
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="FencelineMirrorLagging"}', value: 1 }
          - { labels: '{alertname="FencelineNoCurrentMirror"}', value: 1 }

  - name: a standby is behind once all its mirrors are
    interval: 1m
    input_series:
      - *committing
      - { series: 'up{job="fenceline-standby-mirror", cluster="a", instance="s0"}', values: 1x10 }
      - { series: 'up{job="fenceline-standby-mirror", cluster="a", instance="s1"}', values: 1x10 }
      - series: 'fenceline_lag_seconds{job="fenceline-standby-mirror", cluster="a", instance="s0"}'
        values: 5x10
      - series: 'fenceline_lag_seconds{job="fenceline-standby-mirror", cluster="a", instance="s1"}'
        values: 0x4 5x5
    promql_expr_test:
      - { expr: *firing_alerts, eval_time: 4m, exp_samples: [] }
      - expr: *firing_alerts
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="FencelineStandbyBehind"}', value: 1 }]

  - name: an outage of the archive warns, and is critical while most of the disk is still free
    interval: 1m
    input_series:
      - *committing
      - series: 'fenceline_archive_lag_seconds{job="fenceline-mirror", instance="x0"}'
        values: 1 1 60+60x8
      - series: 'fenceline_archive_gaps_total{job="fenceline-mirror", instance="x0"}'
        values: 0x8 1 1
      - { series: 'fenceline_unarchived_bytes{job="fenceline-memory", instance="m0"}', values: 0+20x10 }
      - series: 'fenceline_disk_available_bytes{job="fenceline-memory", instance="m0"}'
        values: 1000-20x10
    promql_expr_test:
      - { expr: *firing_alerts, eval_time: 1m, exp_samples: [] }
      - expr: *firing_alerts
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="FencelineArchiveLagging"}', value: 1 }
          - { labels: '{alertname="FencelineDiskFilling"}', value: 1 }
      - expr: *firing_alerts
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="FencelineArchiveLagging"}', value: 1 }
          - { labels: '{alertname="FencelineArchiveFillsDisk"}', value: 1 }
          - { labels: '{alertname="FencelineArchiveGap"}', value: 1 }
          - { labels: '{alertname="FencelineDiskFilling"}', value: 1 }
