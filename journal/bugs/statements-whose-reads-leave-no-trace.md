# Statements whose reads leave no trace

**Since 0.6.0** both the statement and its twin are refused unless their writer has declared upserts, so `iceberg/71`, `72` and `90` pass with or without our connector, whose notes are gone. See [the decision](../decisions/declared-upserts.md).

An outside test of Spark found two ways in which an append of only new keys replaces an acknowledged row. Both stay open for stock Spark, since each has a twin that must commit.

| Script | The statement that should fail | Its twin |
| --- | --- | --- |
| `iceberg/71` | In `foreachBatch`, the outer session scans the table, another writer commits a key, and the stream's own session appends that key. | One session runs a `SELECT`, another writer commits a key, and a second session runs a plain `INSERT` of it. |
| `iceberg/72` | `CACHE TABLE` scans it, another writer commits a key, and a `MERGE` reads the cache and appends that key. | A `SELECT`, the other writer's commit, and a plain `INSERT`. |

Spark turns an insert-only `MERGE` into the same append as an `INSERT`, and a request for a plan names neither its application nor its statement.

| Option, weighed on paper | Why not |
| --- | --- |
| Count each of Spark's statements as having read what it loaded | Plain inserts of one key would conflict, and with Spark's table cache even those that run in turn. It still misses the cache, and an outer session whose table is older than the writer's. |
| Count the scans that came from the same address | A load balancer gives all clients one address, so any analyst would fail the ingest jobs. Each plan would also have to tell the other servers. |
| Compare from the session's oldest scan | A job that selects once could never again write a key that anyone had written since. |

The first statement is guarded if it reads through `batch.sparkSession()`, and the second if the table is not cached.

## The recorded requests

A proxy recorded Spark 4.1.4 with Iceberg 1.12.0. We compared paths, headers, cookies and bodies, without random ids, times and the tables' names.

| Case | Twin | Difference |
| --- | --- | --- |
| `CACHE TABLE`, a rival's commit and the `MERGE` | The same with an `INSERT` | None, with the table cache and without |
| `foreachBatch` with the join | The outer session selects the keys, and the batch is appended | None, if the `SELECT` runs while the append does |

The first of those streams sent a configuration and a load for each session, and then this plan with the outer session's cookies:
`{"snapshot-id":N,"select":["id"],"filter":true,"case-sensitive":false,"use-snapshot-schema":true}`.
A refresh and the commit followed, with no cookie of a scan. We hoped to join the two by the application's id, which a commit has. But no report follows a scan that the server plans, so the scan never shows that id.

## The fix in our connector

The extension sees the plan before Spark puts cached rows into it. `AppendNotes` finds the oldest snapshot of the target that the plan reads, and sends its instant as a property of the new snapshot. The catalog compares keys from there, and does not store the property. That needs no cookie, report or clock, so by reading it also closes the [two narrow](sparks-other-thread-hid-an-unreported-scan.md) [races](one-refusal-let-another-statement-pass.md) for such a Spark.

Two siblings turned up: a stream that joins the table before `foreachBatch`, and one that does before Iceberg's own sink. Both are noted too. Keys that a job has collected or checkpointed are in no plan, and time travel keeps its old rule.

**The cost.** A statement on a stale cache is refused until the table is refreshed, and a refused epoch ends its stream. By reading, a server of an earlier release takes the property for a writer's own note, so such an append then conflicts with any other commit and is tried again.

**The tests** are `SparkExtensionTest.aMergeThatReadsCachedRowsReplacesNoLaterRow` and `aStreamThatReadsThroughAnotherSessionReplacesNoLaterRow`.

A second outside test found that the connector passed over `FROM s INSERT … INSERT …`, since it looked only at the root of a plan. It now looks inside a union too. `SparkExtensionTest` has that case.
