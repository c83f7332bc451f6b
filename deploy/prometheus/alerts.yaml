# For one cluster, scraped as the job "tidemark" with a read token. Each description names a section of docs/runbook.md.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer", description: A node is lost}
      - alert: TidemarkNoServer
        expr: absent(tidemark_servers)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No server answers, description: A node is lost}
      - alert: TidemarkNoWorker
        expr: tidemark_workers == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No worker reaches {{ $labels.instance }}", description: A build is stuck}
      - alert: TidemarkWorkerSetAside
        expr: max(tidemark_workers_set_aside) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: A worker fails tasks that others can do, description: A build is stuck}
      - alert: TidemarkCommitsFail
        expr: >
          sum(rate(tidemark_http_requests_seconds_count{route=~".*/commits|POST /iceberg/.*/tables/.table.", status=~"5.."}[5m]))
          / sum(rate(tidemark_http_requests_seconds_count{route=~".*/commits|POST /iceberg/.*/tables/.table."}[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations: {summary: Over 5% of commits get an error of the server, description: Metrics and logs}
      - alert: TidemarkDamageOrBug
        # A series begins at its first error, so no rise shows that one.
        expr: >
          sum by (route) (
            increase(tidemark_http_requests_seconds_count{status="500"}[15m]) > 0
            or (tidemark_http_requests_seconds_count{status="500"} unless last_over_time(tidemark_http_requests_seconds_count{status="500"}[15m] offset 15m))
          ) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.route }} met a damaged object or a bug", description: Metrics and logs}
      - alert: TidemarkStoreFails
        expr: sum by (instance) (rate(tidemark_store_failures_total[5m])) / sum by (instance) (rate(tidemark_store_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over 5% of the store requests of {{ $labels.instance }} fail", description: Metrics and logs}
      - alert: TidemarkIndexFailed
        expr: max by (table, index) (max_over_time(tidemark_index_failed[10m])) == 1
        labels: {severity: warning}
        annotations: {summary: "Index {{ $labels.index }} of {{ $labels.table }} has failed or was aborted", description: A build failed}
      - alert: TidemarkBuildStuck
        expr: >
          max by (table, index) (tidemark_index_building) == 1
          and max by (table, index) (changes(tidemark_index_rows_done[30m]) + changes(tidemark_index_rows_merged[30m])) == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The build of {{ $labels.index }} on {{ $labels.table }} makes no progress", description: A build is stuck}
      - alert: TidemarkDebtStays
        expr: max by (table, index) (min_over_time(tidemark_index_debt_files[15m])) > 100
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Index {{ $labels.index }} of {{ $labels.table }} leaves over 100 files uncovered", description: Debt is growing}
      - alert: TidemarkTailStays
        expr: max by (table) (min_over_time(tidemark_table_unsettled_keys[30m])) > 60e6
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Settling of {{ $labels.table }} is behind", description: The tail is growing}
      - alert: TidemarkUpgradeUnfinished
        expr: max(tidemark_feature_level_readable) > max(tidemark_feature_level_agreed)
        for: 1d
        labels: {severity: info}
        annotations: {summary: An old or held node keeps the feature level down, description: A node is lost}
