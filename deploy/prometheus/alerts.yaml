# Example alerts for one cluster that is scraped as job="logvec".
groups:
  - name: logvec
    rules:
      - alert: LogvecNodeDown
        expr: up{job="logvec"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          description: "Restart it. The replicas of a log node move after --replacement-delay, if another log node can take them."
      - alert: LogvecShardWithoutLeader
        expr: (count(count by (shard) (logvec_shard_collections)) or vector(0)) < count(count by (shard) (max_over_time(logvec_shard_collections[1d])))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} data shards have a leader."
          description: "Restore a majority of the replicas. logvec cluster status names them."
      # Every leader is that of a data shard, which also exports logvec_shard_collections.
      - alert: LogvecSystemShardWithoutLeader
        expr: sum(logvec_raft_leaders) <= (count(logvec_shard_collections) or vector(0))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The system shard has no leader."
          description: "Restore a majority of its replicas. Query nodes refuse tenant keys after --key-cache-timeout."
      - alert: LogvecRequestsFailing
        expr: sum(rate(logvec_http_requests_total{status=~"500|503|504", route!="readiness"}[5m])) / sum(rate(logvec_http_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests fail."
          description: "The query nodes log the cause of each failure with its request_id."
      - alert: LogvecQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(logvec_http_request_duration_seconds_bucket{route="query"}[5m]))) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of queries is {{ $value | humanizeDuration }}."
          description: "Check the share of cold reads and the CPU of the query nodes."
      - alert: LogvecColdReadsFrequent
        expr: sum(rate(logvec_query_duration_seconds_count{tier="cold"}[15m])) / sum(rate(logvec_query_duration_seconds_count[15m])) > 0.02
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads wait for the object store."
          description: "Raise --disk-cache-bytes, or add query nodes."
      - alert: LogvecQueryNodeOverloaded
        expr: rate(logvec_query_overloaded_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses reads with 429."
          description: "Add query nodes, or set a quota for the tenant at fault."
      - alert: LogvecRecallLow
        expr: sum(rate(logvec_query_recall_sum[1h])) / sum(rate(logvec_query_recall_count[1h])) < 0.9
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Sampled recall is {{ $value | humanize }}."
          description: "Recall has no setting, so report this as a bug."
      - alert: LogvecWritesRefused
        expr: sum by (limit) (rate(logvec_shard_refused_appends_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes get 429 at the limit {{ $labels.limit }}."
          description: "Add compactors, or check the object store."
      - alert: LogvecFlushesLate
        expr: logvec_shard_oldest_tail_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has a record that has waited {{ $value | humanizeDuration }} for a flush."
          description: "Check that compactors run and reach the object store. The threshold assumes the default --flush-age."
      - alert: LogvecMergesLate
        expr: logvec_shard_merge_lag_seconds > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A merge in shard {{ $labels.shard }} is {{ $value | humanizeDuration }} late."
          description: "Add compactors."
      - alert: LogvecCompactionFailing
        expr: sum(rate(logvec_compactor_jobs_total{outcome!="committed"}[15m])) / sum(rate(logvec_compactor_jobs_total[15m])) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the compaction jobs fail or are fenced."
          description: "The compactors log the cause."
      - alert: LogvecWALNearlyFull
        expr: logvec_wal_needed_ratio > 0.8
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} needs {{ $value | humanizePercentage }} of its WAL budget."
          description: "Writes are refused at the budget. Add compactors, free disk space or raise --wal-bytes."
      - alert: LogvecWALSyncSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(logvec_wal_sync_seconds_bucket[5m]))) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of WAL syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          description: "Check the disk, or drain the node."
      - alert: LogvecStateDiscarded
        expr: logvec_raft_state_discards_total > 0 and time() - process_start_time_seconds < 3600 or increase(logvec_raft_state_discards_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found its disk corrupt or superseded."
          description: "It recovers from the other replicas by itself. Check the disk."
      - alert: LogvecCheckpointDamaged
        expr: logvec_raft_checkpoint_repairs_total > 0 and time() - process_start_time_seconds < 3600 or increase(logvec_raft_checkpoint_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found its checkpoint store damaged."
          description: "It repairs the store by itself, and logs any attempt that fails. Check the disk."
      - alert: LogvecReplicasUnconfirmed
        expr: logvec_raft_unconfirmed_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} wait for {{ $labels.awaited_nodes }} to confirm their restart (reason {{ $labels.reason }})."
          description: >-
            {{ if eq $labels.reason "data" }}A majority runs on empty or earlier disks. Stop all of those nodes before starting any on their latest disks, or restore the cluster from a backup.
            {{ else if eq $labels.reason "superseded" }}The node has had a later disk. Start all nodes on their latest disks, or restore the cluster from a backup.
            {{ else if eq $labels.reason "quarantine" }}The node's quarantine may be a shard's last copy. Start all nodes, or return the quarantines (docs/internals/log.md), or restore the cluster from a backup.
            {{ else if eq $labels.reason "rollback" }}A majority of the disks has lost committed writes. Restart the nodes on their latest disks, restore a backup, or run logvec cluster accept-loss (docs/operations/rollback.md).
            {{ else if eq $labels.reason "checkpoint" }}No other replica has replaced the damaged checkpoint. Start all nodes, or else restore the cluster from a backup.
            {{ else if eq $labels.reason "store" }}Restore the node's access to the object store. If no log disk was restored from a copy, logvec cluster resume --without-records also ends the wait.
            {{ else }}Start {{ $labels.awaited_nodes }}. If a disk is lost, use an empty one with the same name and address, unless the waiting node's disk was restored from an older copy.
            {{ end }}logvec cluster status prints the addresses.
      - alert: LogvecObjectStoreFailing
        expr: sum(rate(logvec_object_errors_total[5m])) / sum(rate(logvec_object_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the object store requests fail."
          description: "Cold reads fail, and writes continue up to the backlog limit."
      - alert: LogvecBackupDamaged
        expr: sum(logvec_backup_damages) > 0
        labels: {severity: critical}
        annotations:
          summary: "The object store has damaged data, so the scheduled backups cannot be restored whole."
          description: "'logvec verify' names the collections. Repair them while an intact backup is retained (docs/operations/backup.md)."
      - alert: LogvecBackupFailing
        expr: sum(increase(logvec_backup_failures_total[30m])) >= 2
        labels: {severity: warning}
        annotations:
          summary: "Scheduled backups fail, so the newest recovery point is getting older."
          description: "The log of the system shard's leader has the cause. 'logvec backup list' shows what exists."
