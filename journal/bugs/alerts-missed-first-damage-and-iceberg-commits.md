# Alerts missed the first damage, and Iceberg's commits

**Found by** an outside test with a real Prometheus, and a test of the operator's tools.

**How it showed.** One `damaged` reply raised no alert. Failing commits of Spark, Flink or PyIceberg could never raise `TidemarkCommitsFail`.

**Cause.** A series for a route and a status begins at 1, and `increase` sees no rise from nothing. The pattern of commit routes left out Iceberg's.

**Fix.** A series of errors that did not exist 15 minutes ago counts as a rise, and the pattern has both routes. Starting every route's series at zero would have added hundreds of series to each scrape.

**Cost.** A new Prometheus raises the alert once for errors from before it began.

**Test.** `deploy/prometheus/alerts-test.yaml`, which `DeployFilesTest` runs.
