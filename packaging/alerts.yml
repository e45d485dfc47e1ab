# Prometheus rules. They assume the scrape jobs "fenceline-replica" and "fenceline-memory", without
# honor_labels.
#
# A lying replica can export any values and labels. So a rule either reads only the memory nodes, or
# gives each replica one vote, with `by (instance)` and `bool`, and fires on half of the votes.
groups:
  - name: fenceline
    rules:
      - alert: FencelineNotCommitting
        expr: absent(max(fenceline_committing{job="fenceline-memory"}) == 1)
        for: 5s
        labels: { severity: critical }
        annotations: { summary: "The cluster is not committing. Run `fenceline status`." }
      - alert: FencelineNoFailureTolerance
        expr: >
          avg by (role) (
            max by (role, instance) (fenceline_tolerable_failures{role=~"replica|memory"}) == bool 0
          ) >= 0.5
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "One more {{ $labels.role }} failure stops trading." }
      - alert: FencelineLieDetected
        expr: >
          sum by (instance, kind)
          (increase(fenceline_lies_detected_total{kind!~"censorship|clock_skew"}[5m])) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} detected a lie: {{ $labels.kind }}." }
      # These two kinds rest on timing, so a fault or an overload can cause them too.
      - alert: FencelineLeaderLate
        expr: >
          sum by (instance, kind)
          (increase(fenceline_lies_detected_total{kind=~"censorship|clock_skew"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} voted against a slow or lying leader: {{ $labels.kind }}."
      - alert: FencelineDiskFailed
        expr: fenceline_state{job="fenceline-memory", state=~"disk_failed|disk_hung"}
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} does not work. Read its log." }
      - alert: FencelineDiskFull
        expr: fenceline_disk_full{job="fenceline-memory"} == 1
        labels: { severity: critical }
        annotations: { summary: "Free space on {{ $labels.instance }}, or set a retention rule." }
      - alert: FencelineDiskFilling
        expr: >
          fenceline_disk_space_low{job="fenceline-memory"} == 1
          or predict_linear(fenceline_disk_available_bytes{job="fenceline-memory"}[15m], 4 * 3600) < 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} is 75% full or fills in 4 hours." }
      - alert: FencelineNodeDown
        expr: min by (job, instance) (up{job=~"fenceline-.*"}) == 0
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is down." }
      - alert: FencelineOnBackupPath
        expr: avg(max by (instance) (fenceline_fast_path) == bool 0) >= 0.5
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Commits take two round trips. Check the memory nodes." }
      - alert: FencelineLeaderUnstable
        # A leader that is stopped with SIGTERM transfers the leadership.
        expr: >
          avg(
            sum by (instance) (increase(fenceline_leader_changes_total{cause!="transfer"}[5m]))
            > bool 5
          ) >= 0.5
        labels: { severity: warning }
        annotations: { summary: "More than 5 unplanned leader changes in 5 minutes." }
