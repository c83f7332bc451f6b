# Statements whose reads leave no trace

An outside test of Spark found two ways in which an append of only new keys replaces an acknowledged row. Both are open, since each has a twin that must commit.

| Script | The statement that should fail | Its twin, by reading |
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
