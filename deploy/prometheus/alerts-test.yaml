# promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a build that merges is not stuck, and one that stands is
    interval: 1m
    input_series:
      - {series: 'tidemark_index_building{table="t", index="merging"}', values: 1+0x70}
      - {series: 'tidemark_index_rows_done{table="t", index="merging"}', values: 900+0x70}
      - {series: 'tidemark_index_rows_merged{table="t", index="merging"}', values: 0+10x70}
      - {series: 'tidemark_index_building{table="t", index="standing"}', values: 1+0x70}
      - {series: 'tidemark_index_rows_done{table="t", index="standing"}', values: 5+0x70}
      - {series: 'tidemark_index_rows_merged{table="t", index="standing"}', values: 0+0x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: TidemarkBuildStuck
        exp_alerts:
          - exp_labels: {severity: warning, table: t, index: standing}
            exp_annotations: {summary: The build of standing on t makes no progress, description: A build is stuck}
  - name: a takeover's few errors raise nothing, and steady ones do
    interval: 1m
    input_series:
      - {series: 'tidemark_http_requests_seconds_count{route="POST /v1/tables/{table}/commits", status="200"}', values: 0+400x40}
      - {series: 'tidemark_http_requests_seconds_count{route="POST /v1/tables/{table}/commits", status="503"}', values: 0+0x5 10+0x14 10+100x20}
    alert_rule_test:
      - {eval_time: 12m, alertname: TidemarkCommitsFail}
      - eval_time: 35m
        alertname: TidemarkCommitsFail
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Over 5% of commits get an error of the server, description: Metrics and logs}
  - name: commits of Iceberg clients count too
    interval: 1m
    input_series:
      - {series: 'tidemark_http_requests_seconds_count{route="POST /iceberg/v1/{prefix}/namespaces/{namespace}/tables/{table}", status="503"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: TidemarkCommitsFail
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: Over 5% of commits get an error of the server, description: Metrics and logs}
  - name: a route's first damage raises an alert, which ends if no more follows
    interval: 1m
    input_series:
      - {series: 'tidemark_http_requests_seconds_count{route="GET /rows", status="500"}', values: _x20 1+0x40}
    alert_rule_test:
      - eval_time: 22m
        alertname: TidemarkDamageOrBug
        exp_alerts:
          - exp_labels: {severity: warning, route: GET /rows}
            exp_annotations: {summary: GET /rows met a damaged object or a bug, description: Metrics and logs}
      - {eval_time: 50m, alertname: TidemarkDamageOrBug}
