# docs/operations.md has a section for each alert. The scrape job must be named coldtier.
groups:
  - name: coldtier
    rules:
      # A confirmed write gets a 202 or a 307, and its outcome under poll_write. A request whose client has left has a 499.
      - alert: ColdtierWritesFailing
        expr: |
          sum(rate(coldtier_http_request_duration_seconds_count{source="client",route=~"write|poll_write|delete_namespace|update_.+|.+_copy|purge_namespace|restore_.+|overwrite_backup",status=~"429|499|503"}[5m]))
            / sum(rate(coldtier_http_request_duration_seconds_count{source="client",route=~"write|poll_write|delete_namespace|update_.+|.+_copy|purge_namespace|restore_.+|overwrite_backup",status!~"202|307"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Over 1% of writes are refused, time out or have an unknown outcome" }

      - alert: ColdtierQueriesFailing
        expr: |
          sum(rate(coldtier_http_request_duration_seconds_count{source="client",route=~"query.*|explain_query|pin_snapshot",status=~"429|503"}[5m]))
            / sum(rate(coldtier_http_request_duration_seconds_count{source="client",route=~"query.*|explain_query|pin_snapshot"}[5m])) > 0.001
          or sum(rate(coldtier_http_request_duration_seconds_count{source="client",route=~"query.*|explain_query|pin_snapshot",status="499"}[5m]))
            / sum(rate(coldtier_http_request_duration_seconds_count{source="client",route=~"query.*|explain_query|pin_snapshot"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Over 0.1% of queries are refused, or over 1% time out" }

      - alert: ColdtierLeaseExpired
        expr: coldtier_lease_age_seconds > 2
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot read the routing map from storage" }

      # A series appears with its first request, which `increase` alone would not count.
      - alert: ColdtierInternalErrors
        expr: |
          increase(coldtier_http_request_duration_seconds_count{status="500"}[10m]) > 0
            or (coldtier_http_request_duration_seconds_count{status="500"}
              unless coldtier_http_request_duration_seconds_count{status="500"} offset 10m)
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} found a damaged object or file" }

      - alert: ColdtierWarmQueriesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(coldtier_query_duration_seconds_bucket{cache_temperature=~"hot|warm"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations: { summary: The p99 of cached queries is above 50 ms }

      - alert: ColdtierColdQueriesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(coldtier_query_duration_seconds_bucket{cache_temperature="cold"}[5m]))) > 0.6
        for: 10m
        labels: { severity: warning }
        annotations: { summary: The p99 of uncached queries is above 600 ms }

      - alert: ColdtierRecallLow
        expr: sum(rate(coldtier_audited_recall_sum[30m])) / sum(rate(coldtier_audited_recall_count[30m])) < 0.93 and sum(increase(coldtier_audited_recall_count[30m])) >= 200
        for: 15m
        labels: { severity: warning }
        annotations: { summary: The recall of audited vector queries is below 0.93 }

      - alert: ColdtierNodeDown
        expr: up{job="coldtier"} == 0 or coldtier_owned_slots == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is down or is not a member" }

      - alert: ColdtierDiskCacheFailing
        expr: rate(coldtier_disk_cache_errors_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The cache disk of {{ $labels.instance }} is full or damaged" }

      - alert: ColdtierBackupLagging
        expr: max(coldtier_backup_lag_seconds) > 60
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The backup lacks the writes of over a minute; run coldtier backup --status" }

      - alert: ColdtierBackupFailing
        expr: max(coldtier_backup_failing_namespaces) > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "A namespace cannot be backed up; coldtier backup --status names it" }
