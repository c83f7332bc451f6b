# Faults of stock clients that no request shows

Outside tests found these, and they are open. For each wrong answer there is a second case that the server cannot tell from it, and that needs another reply.

| Script | The case | Its twin |
| --- | --- | --- |
| `caveats/08` | Polars reads all columns through a dropped table's handle. | It reads them through the new table's handle in the same catalog object. Both send the same cookies, no snapshot and no columns. |
| `caveats/20` | An imported file is overwritten after the plan. | It is left alone. The last request has been answered by then, and no reader checks what it opens. Only a copy of every imported file would help. |
| `iceberg/70` | Polars filters one frame for the depots 5 and 7. We saw it ask twice for depot 7. | A query for depot 7 is run twice. |
| `iceberg/39` | Flink's deprecated source drops `-0.0`. | Spark, which is right, [sends the same request](flink-was-taken-for-spark.md). |
| `files/41` | fastparquet writes `example.org/`. | It writes `example.org`, as [the same bytes](fastparquet-values-that-look-like-folders.md). |

**The part of `caveats/08` that a request shows is fixed.** A plan that names a column which the new table lacks is refused (`OldHandles`). The test is `test_a_handle_of_a_dropped_table_does_not_read_the_next_of_its_name`.

**An attempt that failed.** One task that Polars cannot read makes it leave the whole scan to PyIceberg. That would stop the old handle, and spare the filter of `iceberg/32` its error. We tried it by adding such a task in the client. Polars then had the fault of `iceberg/70`, and gave 10 rows of 20. So it trades an error, or a rare wrong answer, for a more common one.

The errors of [`iceberg/40`](a-scheduled-spark-stream-ends-after-the-retention.md) and [`iceberg/42`](flink-fails-on-a-decimal-literal.md) arise from an offset and a filter that stay in the client.

**A second attempt for Polars' old handles.** Polars fails on a file whose partition spec its handle lacks, but only for columns that some spec partitions by identity. We gave a handle such a spec in the client. A filter that works today then failed with `unsupported type change`, since such columns cannot also have the schema that spares Polars the missing bounds. So it would break filters in order to stop old handles.

**Later.** [`caveats/08`](polars-read-through-an-old-handle.md), [`iceberg/39`](flinks-deprecated-source-passed-the-stop.md) and [`iceberg/70`](misleading-files-were-served-when-too-many-to-copy.md) are fixed.
