# The audit of limits

`AuditTest` runs a server and a worker of 256 MiB, which exit if a heap runs out. It takes one table for each dimension through writes, builds, reads in four formats, an import, following, updates, deletions, upkeep and a backup. Each read is sent many at once, where 503 is allowed, and then alone, where only 200 and 413 are.

| Dimension | In CI | With `-Dtidemark.audit=full` |
| --- | ---: | ---: |
| Rows | 3 commits of 50,000 | 8 of a million |
| Columns | 500 | 10,000 |
| One value | 512 KiB | 2 MiB |
| Values in a list | 50,000 | 250,000 |
| Terms of an index | 256 | 256 |
| Tables | 16 | 500 |
| Files that are not indexed yet | 48 | 128 |
| Requests at once | 8 | 64 |

**How it knows what is missing.** A list of what each step covers would go stale unseen. So the last test reads the server's metrics and its log of tasks, and compares them with all routes and `WireTypes.TASKS`. What is not reached yet is listed by name, and a new route or task fails the test. `LargestInputsTest` still sends every route its largest bodies.

**What it found.** [One lookup over many files in debt](../bugs/debt-runs-ended-a-server.md) ended the server, and so did [an estimate of a very wide index](../bugs/an-estimate-of-a-wide-index-ended-a-server.md). [Settling](../bugs/settling-ended-a-small-worker.md) ended the worker. Uploads of four values of 8 MiB, and of two lists of a million, got 413, so those dimensions were made smaller to reach the other routes.

**What it lacks.** It does not reach Iceberg clients' writes, a source's deletes, `latest_by`, or the tasks that only very large tables and faults need. Rows and requests at once stay below their stated limits, even in the full run. That run has not yet passed whole: after the fixes only its table of many rows was run again, without its reads.
