# Another look at the open faults of Iceberg clients

These were read again in the clients' code, for a fault that only the affected reader meets, as [Flink's](../bugs/flink-was-taken-for-spark.md). None was built.

| Script | Idea | Verdict |
| --- | --- | --- |
| `iceberg/30` | A deleted row that throws when it is read, since only an incremental scan would read it | Whether it throws depends on the reader and the selected columns, and otherwise it is a wrong row. |
| `iceberg/31` | Bounds in the manifests that throw when a filter tests them | They also fail filters that are right, and tools that list statistics. |
| `iceberg/known-07` | A condition that binds, and throws when the generic reader evaluates it | None was found that throws for every type of column. |
| `iceberg/32` | Two empty deletion vectors on one file, which make Polars leave the reading to PyIceberg | Every plan of PyIceberg's would need them, and every scan by Polars would lose its own reader. |
| `operator/45` | A spec that the old handle lacks | PyIceberg takes an unknown spec for none. Other field ids would give it nulls. |

The README said that Polars' filters work with `warehouse=manifests`. Our test of that also turns planning off, which the server's configuration turns on for this release.

The outside script for [a stream from a shared time](../bugs/a-stream-from-a-shared-time-skipped-commits.md) needs two snapshots with one served time, and so cannot set its case up. Serving PyIceberg the true times would let it, but Java's must stay distinct, so a start at a true time can still get a commit from just before. The script would then fail now and then.
