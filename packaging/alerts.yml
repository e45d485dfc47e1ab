# Prometheus rules. They assume the scrape jobs "fenceline-replica", "fenceline-memory",
# "fenceline-mirror" and "fenceline-gateway", without honor_labels, and the target label `cluster`.
# The servers of a standby site have jobs such as "fenceline-standby-mirror".
# Each rule evaluates every cluster separately. `up` lists the clusters, because it exists while
# their nodes are down. Its last day lists those whose targets service discovery has removed.
#
# Every alert has a section in docs/runbooks/alerts.md.
#
# A lying replica can export any metrics, values and labels, so every selector names its jobs. A rule
# that reads replicas aggregates their labels away. Unless it reports what one replica says, it gives
# each active replica one vote, with `by (instance)` and `bool`, and fires on half of the votes.
# tests/unit/monitoring/check_alert_rules.py needs a case for each rule.
groups:
  - name: fenceline
    rules:
      - alert: FencelineNotCommitting
        expr: >
          (
            count by (cluster) (
              up{job=~"fenceline-(memory|replica)"}
              or last_over_time(up{job="fenceline-memory", cluster!=""}[1d])
            )
            unless on (cluster) fenceline_committing{job="fenceline-memory"} == 1
          ) or on () absent(max(fenceline_committing{job="fenceline-memory"}) == 1)
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "The cluster {{ $labels.cluster }} is not committing. Run `fenceline status`."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinenotcommitting
      - alert: FencelineNoFailureTolerance
        expr: >
          avg by (cluster, role) (
            max by (cluster, role, instance)
            (fenceline_tolerable_failures{job="fenceline-replica", role=~"replica|memory"})
            == bool 0
          ) >= 0.5
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "One more {{ $labels.role }} failure stops trading."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinenofailuretolerance
      - alert: FencelineLieDetected
        expr: >
          sum by (cluster, instance, kind)
          (increase(fenceline_lies_detected_total{
            job=~"fenceline-(standby-)?replica", kind!~"censorship|clock_skew"
          }[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} detected a lie: {{ $labels.kind }}."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelineliedetected
      # These two kinds rest on timing, so a fault or an overload can cause them too.
      - alert: FencelineLeaderLate
        expr: >
          sum by (cluster, instance, kind)
          (increase(fenceline_lies_detected_total{
            job=~"fenceline-(standby-)?replica", kind=~"censorship|clock_skew"
          }[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} voted against a slow or lying leader: {{ $labels.kind }}."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelineleaderlate
      - alert: FencelineDiskFailed
        expr: fenceline_state{job=~"fenceline-(standby-)?(memory|mirror)", state=~"disk_failed|disk_hung"}
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} does not work. Read its log."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinediskfailed
      - alert: FencelineDiskFull
        expr: fenceline_disk_full{job=~"fenceline-(standby-)?(memory|mirror)"} == 1
        labels: { severity: critical }
        annotations:
          summary: "Free space on {{ $labels.instance }}, or set a retention rule."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinediskfull
      - alert: FencelineDiskFilling
        expr: >
          fenceline_disk_space_low{job=~"fenceline-(standby-)?(memory|mirror)"} == 1
          or predict_linear(
            fenceline_disk_available_bytes{job=~"fenceline-(standby-)?(memory|mirror)"}[15m], 4 * 3600
          ) < 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is 75% full or fills in 4 hours."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinediskfilling
      - alert: FencelineNodeDown
        expr: min by (cluster, job, instance) (up{job=~"fenceline-.*"}) == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinenodedown
      - alert: FencelineOnBackupPath
        expr: >
          avg by (cluster) (
            max by (cluster, instance) (fenceline_fast_path{job="fenceline-replica"}) == bool 0
          ) >= 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Commits take two round trips. Check the memory nodes."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelineonbackuppath
      - alert: FencelineLeaderUnstable
        # A leader that is stopped with SIGTERM transfers the leadership.
        expr: >
          avg by (cluster) (
            sum by (cluster, instance)
            (increase(fenceline_leader_changes_total{job="fenceline-replica", cause!="transfer"}[5m]))
            > bool 5
          ) >= 0.5
        labels: { severity: warning }
        annotations:
          summary: "More than 5 unplanned leader changes in 5 minutes."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelineleaderunstable
      - alert: FencelineMirrorLagging
        expr: fenceline_lag_seconds{job="fenceline-mirror"} > 2
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is over 2 s behind the log. Check its source."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinemirrorlagging
      - alert: FencelineNoCurrentMirror
        expr: >
          count by (cluster) (
            up{job="fenceline-mirror"} or last_over_time(up{job="fenceline-mirror", cluster!=""}[1d])
          )
          unless on (cluster) fenceline_current{job="fenceline-mirror"} == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The mirrors of {{ $labels.cluster }} deliver no new orders."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinenocurrentmirror
      # After a promotion or `remove-standby`, the memory nodes know of no standby.
      - alert: FencelineStandbyBehind
        expr: >
          count by (cluster) (
            up{job="fenceline-standby-mirror"}
            or last_over_time(up{job="fenceline-standby-mirror", cluster!=""}[1d])
            and on (cluster) fenceline_standby_mirrors{job="fenceline-memory"} > 0
          )
          unless on (cluster) fenceline_lag_seconds{job="fenceline-standby-mirror"} <= 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The loss of the active site of {{ $labels.cluster }} would lose over 1 s of orders."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinestandbybehind
      - alert: FencelineArchiveLagging
        expr: >
          fenceline_archive_lag_seconds{job=~"fenceline-(standby-)?mirror"} > 10
          or fenceline_archive_failing{job=~"fenceline-(standby-)?mirror"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} is behind. Its log has the cause."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinearchivelagging
      - alert: FencelineArchiveFillsDisk
        expr: >
          fenceline_unarchived_bytes{job=~"fenceline-(standby-)?memory"}
          > 0.1 * fenceline_disk_available_bytes{job=~"fenceline-(standby-)?memory"}
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Unarchived history fills {{ $labels.instance }}. Repair the archive or its mirror."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinearchivefillsdisk
      - alert: FencelineArchiveGap
        expr: fenceline_archive_gaps_total{job=~"fenceline-(standby-)?mirror"} > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not archive a part of the history."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinearchivegap
      - alert: FencelineNoHealthyGateway
        expr: >
          count by (cluster) (
            up{job="fenceline-gateway"} or last_over_time(up{job="fenceline-gateway", cluster!=""}[1d])
          )
          unless on (cluster) fenceline_gateway_healthy{job="fenceline-gateway"} == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The cluster {{ $labels.cluster }} has no healthy gateway."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinenohealthygateway
      - alert: FencelineGatewayUnhealthy
        expr: fenceline_gateway_healthy{job="fenceline-gateway"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unhealthy. Its /health names the cause."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinegatewayunhealthy
      - alert: FencelineDropCopyUnavailable
        expr: fenceline_gateway_drop_copy_ready{job="fenceline-gateway"} == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot serve the drop copy {{ $labels.feed }}."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinedropcopyunavailable
      # Wrong passwords have another result, so they cannot fire this rule.
      - alert: FencelineGatewayLoginsFailing
        expr: >
          increase(fenceline_gateway_logins_total{job="fenceline-gateway", result="failed"}[2m]) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot open sessions. Read its log."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelinegatewayloginsfailing
      - alert: FencelineClusterLabelMissing
        expr: count by (job) (up{job=~"fenceline-.*", cluster=""})
        labels: { severity: warning }
        annotations:
          summary: "Add the label `cluster` to the targets of {{ $labels.job }}, or two clusters count as one."
          runbook_url: file:///usr/share/doc/fenceline/docs/runbooks/alerts.md#fencelineclusterlabelmissing
