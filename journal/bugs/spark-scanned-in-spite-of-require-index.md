# Spark scanned in spite of `require-index`

**Found by** a tester, with `sql/08`. A copy-on-write `MERGE` with `NOT MATCHED BY SOURCE` ran, as did an `UPDATE` with no `WHERE` and the small side of a join. Another tester read a whole changelog.

**Cause.** Each copy-on-write scan was exempt, on the guess that a search had chosen its files. A small side was run and replaced by its rows before the plan was checked.

**Fix.** Such a scan is exempt only below the filter that holds its search. A small side passes `Requirement.check` before it runs. If it fails, the join gets no index and the last check decides, since another join may yet narrow that side. A changelog with no start counts as a scan.

Trino checks where it makes splits, which every scan passes. Flink has no scans.

**Cost.** Under that setting, a small followed table in a join needs an index too.

**Test.** `SqlIndexesTest.sparkFailsAQueryThatWouldScan`, on Iceberg and Delta.
