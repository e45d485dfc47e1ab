# Input of `promtool test rules`. The instance "liar" exports whatever could silence a rule.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 15s

tests:
  - name: one liar silences no alert
    interval: 1m
    input_series:
      - { series: 'fenceline_committing{job="fenceline-memory", instance="m0"}', values: 0x5 }
      - { series: 'fenceline_committing{job="fenceline-replica", instance="liar"}', values: 1x5 }
      - { series: 'fenceline_tolerable_failures{instance="r0", role="replica"}', values: 0x5 }
      - { series: 'fenceline_tolerable_failures{instance="r1", role="replica"}', values: 0x5 }
      - { series: 'fenceline_tolerable_failures{instance="liar", role="replica"}', values: 2x5 }
      - { series: 'fenceline_fast_path{instance="r0"}', values: 0x5 }
      - { series: 'fenceline_fast_path{instance="r1"}', values: 0x5 }
      - { series: 'fenceline_fast_path{instance="liar", copy="1"}', values: 1x5 }
      - { series: 'fenceline_fast_path{instance="liar", copy="2"}', values: 1x5 }
      - { series: 'fenceline_fast_path{instance="liar", copy="3"}', values: NaN NaN NaN NaN NaN }
      - { series: 'fenceline_leader_changes_total{instance="r0", cause="timeout"}', values: 0+2x5 }
      - { series: 'fenceline_leader_changes_total{instance="r1", cause="joined"}', values: 0+2x5 }
      - { series: 'fenceline_leader_changes_total{instance="liar", cause="joined"}', values: 0x5 }
      # Series that differ only in `severity` would collide and fail a rule that keeps that label.
      - { series: 'fenceline_lies_detected_total{instance="r0", kind="censorship"}', values: 0+1x5 }
      - { series: 'fenceline_lies_detected_total{instance="liar", severity="a"}', values: 0+1x5 }
      - { series: 'fenceline_lies_detected_total{instance="liar", severity="b"}', values: 0+1x5 }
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
      - { series: 'fenceline_leader_changes_total{instance="r0", cause="transfer"}', values: 0+2x5 }
      - { series: 'fenceline_leader_changes_total{instance="r0", cause="timeout"}', values: 0x5 }
      - { series: 'fenceline_tolerable_failures{instance="r0", role="replica"}', values: 1x5 }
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
