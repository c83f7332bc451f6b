# An incremental read by Java misses `-0.0`

**Open**, as a fault of the client. **Found by** a tester (`sql/07`, now `known-bugs/iceberg/87`).

**How it shows.** `IcebergGenerics` with `appendsAfter` and `x >= 0` leaves out a row with `-0.0`, in a file of our own.

**The cause.** The reader tests each row by Iceberg's order, in which `-0.0` is less than 0. A plan mends the filter, but an incremental read asks for none.

**A plain Iceberg table has it too.** The script writes the same rows to one with Spark. Both gave the id 2 alone, and with `+0.0` both gave 1 and 2.

**No request shows it.** The filter never leaves the client. Its only request is the load that every Spark query and Flink stream makes too.

**The options,** all by reading:

| Option | Why not |
| --- | --- |
| A barrier at each commit with `-0.0` | It stops every stream of such a table for good, also those with no filter, and each load would have to read our own files' floating-point columns. |
| A copy with `+0.0`, or a partition with that value | Every reader then gets another value than was written. |
| Bounds in the manifest that throw when a filter tests them | They throw for any number, and Trino's right queries read the same manifest. |
