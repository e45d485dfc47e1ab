# A Prometheus configuration for one cluster with the default ports. Replace the host names, and
# delete the jobs of mirrors and gateways if there are none. For another cluster, add a group of
# targets with its own `cluster` label to each job.
#
# alerts.yml and grafana-dashboard.json depend on the job names and on that label. Prefer static
# targets: the rules remember those that service discovery has removed for only a day.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: fenceline-replica
    # A lying replica could export any number of series.
    sample_limit: 5000
    static_configs:
      - labels: { cluster: main }
        targets:
          - replica-0.example:7430
          - replica-1.example:7431
          - replica-2.example:7432
          - replica-3.example:7433
          - replica-4.example:7434
  - job_name: fenceline-memory
    static_configs:
      - labels: { cluster: main }
        targets:
          - memory-0.example:7440
          - memory-1.example:7441
          - memory-2.example:7442
          - memory-3.example:7443
          - memory-4.example:7444
  - job_name: fenceline-mirror
    static_configs:
      - labels: { cluster: main }
        targets: [mirror-0.example:7480, mirror-1.example:7481]
  # A gateway serves its metrics on loopback unless it has --metrics-host.
  - job_name: fenceline-gateway
    static_configs:
      - labels: { cluster: main }
        targets: [gateway-0.example:7502]
