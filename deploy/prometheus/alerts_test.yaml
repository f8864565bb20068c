# promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: A healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="logvec", instance="a"}', values: 1x90}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x90}
      - {series: 'logvec_raft_leaders{instance="a"}', values: 3x90}
      - {series: 'logvec_raft_state_discards_total{instance="a"}', values: 0x90}
      - {series: 'logvec_raft_unconfirmed_replicas{instance="a"}', values: 0x90}
      - {series: 'logvec_shard_collections{shard="1"}', values: 5x90}
      - {series: 'logvec_shard_collections{shard="2"}', values: 0x90}
      - {series: 'logvec_http_requests_total{route="query", status="200"}', values: 0+600x90}
      - {series: 'logvec_http_requests_total{route="query", status="429"}', values: 0+600x90}
      - {series: 'logvec_http_requests_total{route="readiness", status="503"}', values: 0+60x90}
      - {series: 'logvec_http_request_duration_seconds_bucket{route="query", le="0.025"}', values: 0+600x90}
      - {series: 'logvec_http_request_duration_seconds_bucket{route="query", le="+Inf"}', values: 0+600x90}
      - {series: 'logvec_query_duration_seconds_count{tier="warm"}', values: 0+600x90}
      - {series: 'logvec_query_duration_seconds_count{tier="cold"}', values: 0+6x90}
      # Idle counters divide zero by zero.
      - {series: logvec_query_recall_sum, values: 0x90}
      - {series: logvec_query_recall_count, values: 0x90}
      - {series: 'logvec_compactor_jobs_total{outcome="failed"}', values: 0x90}
      - {series: logvec_object_errors_total, values: 0x90}
      - {series: logvec_object_requests_total, values: 0x90}
      - {series: logvec_backup_failures_total, values: 0x70 1x20}
      - {series: logvec_wal_needed_ratio, values: 0.5x90}
    promql_expr_test:
      - {expr: "count_over_time(ALERTS[90m])", eval_time: 90m, exp_samples: []}

  - name: A data shard loses its leader
    interval: 1m
    input_series:
      - {series: logvec_raft_leaders, values: 3x9 2x10}
      - {series: 'logvec_shard_collections{shard="1"}', values: 5x20}
      - {series: 'logvec_shard_collections{shard="2"}', values: 5x9 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="LogvecShardWithoutLeader"}', value: 1}]

  - name: The system shard loses its leader
    interval: 1m
    input_series:
      - {series: logvec_raft_leaders, values: 2x9 1x10}
      - {series: 'logvec_shard_collections{shard="1"}', values: 5x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples: [{labels: '{alertname="LogvecSystemShardWithoutLeader"}', value: 1}]

  - name: Every other alert fires above its threshold
    interval: 1m
    input_series:
      - {series: 'up{job="logvec", instance="a"}', values: 0x50}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x50}
      # A disk is discarded before the first scrape, so the counter never increases.
      - {series: 'logvec_raft_state_discards_total{instance="a"}', values: 1x50}
      - {series: 'logvec_raft_checkpoint_repairs_total{instance="a"}', values: 1x50}
      - {series: 'logvec_http_requests_total{route="query", status="200"}', values: 0+600x50}
      - {series: 'logvec_http_requests_total{route="add", status="504"}', values: 0+1x50}
      - {series: 'logvec_http_request_duration_seconds_bucket{route="query", le="0.05"}', values: 0+590x50}
      - {series: 'logvec_http_request_duration_seconds_bucket{route="query", le="0.1"}', values: 0+600x50}
      - {series: 'logvec_http_request_duration_seconds_bucket{route="query", le="+Inf"}', values: 0+600x50}
      - {series: 'logvec_query_duration_seconds_count{tier="warm"}', values: 0+600x50}
      - {series: 'logvec_query_duration_seconds_count{tier="cold"}', values: 0+20x50}
      - {series: logvec_query_overloaded_total, values: 0+120x50}
      - {series: logvec_query_recall_sum, values: 0+8x50}
      - {series: logvec_query_recall_count, values: 0+10x50}
      - {series: 'logvec_shard_refused_appends_total{limit="wal_usage"}', values: 0+1x50}
      - {series: logvec_shard_oldest_tail_seconds, values: 601x50}
      - {series: logvec_shard_merge_lag_seconds, values: 3601x50}
      - {series: 'logvec_compactor_jobs_total{outcome="committed"}', values: 0+8x50}
      - {series: 'logvec_compactor_jobs_total{outcome="fenced"}', values: 0+1x50}
      - {series: logvec_wal_needed_ratio, values: 0.81x50}
      - {series: 'logvec_wal_sync_seconds_bucket{le="0.05"}', values: 0+590x50}
      - {series: 'logvec_wal_sync_seconds_bucket{le="0.1"}', values: 0+600x50}
      - {series: 'logvec_wal_sync_seconds_bucket{le="+Inf"}', values: 0+600x50}
      - {series: logvec_object_requests_total, values: 0+100x50}
      - {series: logvec_object_errors_total, values: 0+6x50}
      - {series: logvec_backup_failures_total, values: 0x30 1x9 2x10}
      - {series: logvec_backup_damages, values: 1x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="LogvecNodeDown"}', value: 1}
          - {labels: '{alertname="LogvecRequestsFailing"}', value: 1}
          - {labels: '{alertname="LogvecQueriesSlow"}', value: 1}
          - {labels: '{alertname="LogvecColdReadsFrequent"}', value: 1}
          - {labels: '{alertname="LogvecQueryNodeOverloaded"}', value: 1}
          - {labels: '{alertname="LogvecRecallLow"}', value: 1}
          - {labels: '{alertname="LogvecWritesRefused"}', value: 1}
          - {labels: '{alertname="LogvecFlushesLate"}', value: 1}
          - {labels: '{alertname="LogvecMergesLate"}', value: 1}
          - {labels: '{alertname="LogvecCompactionFailing"}', value: 1}
          - {labels: '{alertname="LogvecWALNearlyFull"}', value: 1}
          - {labels: '{alertname="LogvecWALSyncSlow"}', value: 1}
          - {labels: '{alertname="LogvecStateDiscarded"}', value: 1}
          - {labels: '{alertname="LogvecCheckpointDamaged"}', value: 1}
          - {labels: '{alertname="LogvecObjectStoreFailing"}', value: 1}
          - {labels: '{alertname="LogvecBackupDamaged"}', value: 1}
          - {labels: '{alertname="LogvecBackupFailing"}', value: 1}
  - name: A waiting replica names the silent member and the remedy
    interval: 1m
    input_series:
      - {series: 'logvec_raft_unconfirmed_replicas{instance="a", reason="member", awaited_nodes="log-c"}', values: 5x5}
    alert_rule_test:
      - alertname: LogvecReplicasUnconfirmed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, reason: member, awaited_nodes: log-c}
            exp_annotations:
              summary: 5 replicas on a wait for log-c to confirm their restart (reason member).
              description: >-
                Start log-c. If a disk is lost, use an empty one with the same name and address, unless the waiting node's disk
                was restored from an older copy. logvec cluster status prints the addresses.
