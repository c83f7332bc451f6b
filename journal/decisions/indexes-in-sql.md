# Indexes in SQL

**The problem.** A trial user could not create or list an index from Spark or Trino, and found no setting that stops a silent scan. Six of fourteen everyday queries scanned in one engine or both, though every compared column had an index.

## Statements

| Choice | Taken | Not taken |
| --- | --- | --- |
| Who does the work | The connector, through the Java client's `follow`, `createIndex` and `drop`. Two small routes tell it what the cluster calls the table and its catalog. | One route that does it all. It would have needed its own guards against late copies, which the client has. |
| Spark's grammar | Spark's own `CREATE INDEX`. Its lexer finds a term such as `lower(a)` or `tags[]`, and we put that in backquotes first. | A grammar of our own, which would have taken the statement from JDBC tables too. Ours hands them back to Spark. |
| Finding the catalog | The cluster asks each of its catalogs for the name, and compares the UUID and the place. | Matching catalogs' names, which differ between engines. |
| Several followers | Refuse, and name the command. | The first of them, which is a guess. |
| Trino's right | `checkCanSetTableProperties`, beside the procedure's own check. | The procedure's check alone, which an access control need not implement. |

`SET spark.tidemark.require-index=true` is a syntax error in Spark, for its hyphen. The parser quotes that one name.

A required index changes two things beside the refusal. The list of indexes is asked afresh, since an old one would fail the query where it used to cost time. And the limit on matches is lifted, since "a scan costs less" is no reason to fail.
Delta's `UPDATE` plans a second scan to rewrite the files that the first one found. That one is excused by its transaction.

## The six queries

| Query | What was missing | Now |
| --- | --- | --- |
| A broad `AND` | Plans intersected files, and each side was in every file. | A plan that has many matches asks the query planner, which intersects addresses. |
| A count | Plans took only covering indexes for covered. | The same way. A sorted index gives its own column, so the engine gets rows and counts them. |
| `OR` of columns, in Trino | We read only its domains. | We read its expression too, and still leave it all for Trino to test. |
| `lower(x) =` in Trino, and `lower(x) LIKE` in both | A prefix was not let through a function. | An index's functions replace one character at a time, so they keep prefixes. |
| Top N | Nothing knew of order. | The server reads the N-th value from the index, and plans a range up to it. |

**Top N is a range,** and not N rows. So ties come too, a second sort key is right, and the engine's sort stays where it is. Every fallback of a plan then works unchanged. The price is a second search.
It holds only for a whole table: Spark drops a filter on partitions from its plan once Iceberg has taken it, so the connector asks the scan.

**Counts are not pushed down.** That would take a scan out of the engine's plan before we know that the index answers, and there would be no way back. So a count of over 262,144 rows scans.

**One letter differs.** Over all code points, an index's `lower` joins whatever Trino's does, but for `İ`. Trino makes it `i`, and we keep the dot. So each `i` of a value is sought both ways. After six of them, the rest is left to a prefix.

## Times

A throw-away test timed them on 24 million rows, five turns each on five shared cores. [The manual](../../docs/performance/engines.md) has the medians. Nothing was timed on 300 million.

A count of 80,000 rows from the index took 302 ms in Spark against a scan's 476, but **754 ms in Trino against 502**. We had let a covered row count a sixteenth of a fetch, as plans through `/iceberg` do. That is its cost to us, but the engine pays more to take it, and a scan of one column is quick.
It now counts a half, beyond the first 4,096 rows. By that rule this count scans in both engines. We did not time it again.

## Found on the way

A condition that spelled its column in another case, as in `WHERE code = 'a'` for `Code`, used no index in Spark. On Iceberg it logged a `NullPointerException` and scanned. The required index showed that in its first test.

## Not done

Spark 3.5 has no connector.
