# Prometheus alert rules. docs/runbook.md has the action for each alert.
#
# They expect the job name `vecgraft` and, with several clusters, a target label `cluster`.
groups:
  - name: vecgraft-availability
    rules:
      - alert: VecgraftProcessDown
        expr: up{job="vecgraft"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes" }
      - alert: VecgraftNoPrimary
        expr: >-
          (group by (cluster) (up{job="vecgraft"}) unless on (cluster) vecgraft_is_primary == 1)
          or absent(up{job="vecgraft"})
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No node is the primary, so writes are refused" }
      - alert: VecgraftSeveralPrimaries
        expr: sum by (cluster) (vecgraft_is_primary) > 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} nodes accept writes" }
      - alert: VecgraftVoterMissing
        expr: max by (cluster) ((vecgraft_voters - vecgraft_voting_voters) and vecgraft_is_primary == 1) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} of the voters cannot vote" }
      - alert: VecgraftFrequentElections
        expr: sum by (cluster) (increase(vecgraft_elections_won_total[15m])) > 4
        labels: { severity: warning }
        annotations: { summary: "The primary has changed {{ $value | humanize }} times in 15 minutes" }
      - alert: VecgraftNotReady
        expr: vecgraft_is_ready == 0 unless changes(vecgraft_sync_received_bytes[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} fails /ready, and no sync is advancing" }
      - alert: VecgraftReplicaLagging
        expr: vecgraft_lag_seconds > 5 and vecgraft_is_serving == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} lags by {{ $value | humanizeDuration }}" }
      - alert: VecgraftRouterCutOff
        expr: vecgraft_serving_nodes == 0 or (vecgraft_has_primary == 0 and vecgraft_serving_nodes)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The router {{ $labels.instance }} reaches no serving node or no primary" }

  - name: vecgraft-clients
    rules:
      - alert: VecgraftSearchesRefused
        expr: sum by (cluster) (rate(vecgraft_searches_refused_total[2m])) > 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $value | humanize }} searches a second are refused for load" }
      - alert: VecgraftSearchesSlow
        expr: >-
          histogram_quantile(0.99, sum by (cluster, instance, le)
          (rate(vecgraft_command_duration_seconds_bucket{kind="search"}[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The p99 of searches on {{ $labels.instance }} is {{ $value | humanizeDuration }}" }
      - alert: VecgraftRequestsRefused
        expr: sum by (cluster, code) (rate(vecgraft_errors_total{code=~"OOM|NOREPLICAS"}[2m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $value | humanize }} requests a second get {{ $labels.code }}" }
      - alert: VecgraftAccessDenied
        expr: sum by (cluster, code) (rate(vecgraft_errors_total{code=~"WRONGPASS|NOPERM"}[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value | humanize }} requests a second get {{ $labels.code }}" }
      - alert: VecgraftClientsNearLimit
        expr: vecgraft_clients / vecgraft_client_limit > 0.9
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is at {{ $value | humanizePercentage }} of --max-clients" }
      - alert: VecgraftRecallLow
        expr: min by (cluster, index, field) (vecgraft_measured_recall) < 0.95
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The recall of {{ $labels.index }} is {{ $value }}" }
      - alert: VecgraftSearchBudgetsExhausted
        expr: >-
          sum by (cluster) (rate(vecgraft_search_exhausted_budgets_total[10m])) > 1 + 0.1 *
          sum by (cluster) (rate(vecgraft_command_duration_seconds_count{kind="search"}[10m]) and ignoring (kind) vecgraft_is_serving)
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "Over a tenth of the searches end at their budget" }

  - name: vecgraft-data
    rules:
      - alert: VecgraftMemoryNearLimit
        expr: vecgraft_memory_used_bytes / vecgraft_memory_limit_bytes > 0.9 or vecgraft_is_memory_low == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is close to its memory limit" }
      - alert: VecgraftDiskFilling
        expr: predict_linear(vecgraft_disk_available_bytes[6h], 24 * 3600) < 0 and vecgraft_uptime_seconds > 3600
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within a day" }
      - alert: VecgraftDiskFull
        expr: vecgraft_is_disk_low == 1
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has reached its disk reserve" }
      - alert: VecgraftCheckpointsFailing
        expr: increase(vecgraft_checkpoint_failures_total[30m]) > 0 and increase(vecgraft_checkpoints_total[30m]) == 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot write a checkpoint, so its log grows" }
      # For a daily backup that takes up to 6 hours.
      - alert: VecgraftBackupStale
        expr: time() - max by (cluster) (vecgraft_backup_last_success_timestamp_seconds) > 30 * 3600
        for: 1h
        labels: { severity: critical }
        annotations: { summary: "No backup has data of the last 30 hours" }
      - alert: VecgraftBackupFailed
        expr: increase(vecgraft_backup_failures_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "A backup of {{ $labels.instance }} has failed" }
      - alert: VecgraftGraphRebuilt
        expr: increase(vecgraft_rebuilds_total[1h]) > 0 or (vecgraft_rebuilds_total > 0 and vecgraft_uptime_seconds < 3600)
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has rebuilt a damaged graph" }

  - name: vecgraft-configuration
    rules:
      - alert: VecgraftCredentialsRejected
        expr: vecgraft_has_credentials_error == 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot use a password, user or TLS file, and would not start again" }
      - alert: VecgraftMixedReleases
        expr: count by (cluster) (count by (cluster, version) (vecgraft_build_info)) > 1
        for: 6h
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} releases run in one cluster" }
      - alert: VecgraftUpgradeNotFinalized
        expr: min by (cluster) (vecgraft_max_cluster_version) > max by (cluster) (vecgraft_cluster_version)
        for: 6h
        labels: { severity: info }
        annotations: { summary: "All processes support cluster version {{ $value }}, which is not in use yet" }
