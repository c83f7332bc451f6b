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

## A last look before 0.5.0

These six stay open. Only the first idea was run. The other verdicts come from the clients' code.

| Script | Idea | Verdict |
| --- | --- | --- |
| `caveats/23` | With `snapshot-loading-mode=refs`, which a server may set, Iceberg Java loads again when it misses a snapshot. That load could bring the barriers. | We set it in Spark. The changelog was still empty, and we did not find out why. After 150 later commits, a query of a cached table's `snapshots` failed with `Cannot find current version`, where it works today. The second load no longer lists the cached snapshot. |
| `caveats/23` | Fewer barriers, with times or parents that tell a start from an end | Spark finds both by the same walk over the same times. Any span within a gap between two barriers is empty, so only a barrier for each commit serves all. |
| `caveats/18` | An `initial-default`, which PyIceberg's filter takes for a column that it does not select | It is one value for all files, and so is wrong for every other partition. No value makes `=` throw. |
| `iceberg/32` | An earlier type of the column that spares Polars the bounds, and passes its check of partitions | That check takes only the same type, `int` for `long`, and `float` or `double`. Polars reads bounds for the first two, so only floating-point columns are spared. |
| `iceberg/31` | Anything in the manifests | The reader skips row groups by the file's own footer, so only another file or a plan's filter helps, and this client asks for no plan. |
| `iceberg/40` | Anything in a load | `prepareForTriggerAvailableNow` starts from the checkpoint's first offset, which no request names. |
| `iceberg/42` | Anything in a plan | Flink binds its own copy of the filter to the column's type, which we cannot serve as another. |

So four could be mended, at a price that we did not pay. `caveats/23` needs [a barrier for every retained commit](../bugs/a-changelog-that-ended-before-the-cut-was-empty.md) in every load, and `caveats/18` and `iceberg/31` need [copies with no limit](../bugs/more-readers-get-copies.md). Both would slow or stall the many queries that are right today. `iceberg/32` needs such copies too. `iceberg/40` and `iceberg/42` need a change in Iceberg.

**Later.** [`caveats/23`](../bugs/a-cached-tables-changelog-was-empty.md), and [`caveats/18` and `iceberg/31`](../bugs/misleading-files-were-served-when-too-many-to-copy.md), now end in a refusal.
