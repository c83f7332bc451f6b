# A scheduled Spark stream ends one retention after its first run

**Found by** an outside test of clients (`known-bugs/iceberg/40`). It is open, and is an error and not a wrong row. Release 0.3.0 has it too.

A job with `Trigger.AvailableNow` and one checkpoint runs after each commit. Once the snapshot of its first run is past the retention, every run fails with "Cannot load current offset".

**Cause.** Iceberg 1.12's `SparkMicroBatchStream.prepareForTriggerAvailableNow` finds the run's end by walking from the checkpoint's first offset, and not from the last one read. By reading, any Iceberg table fails so once that snapshot has expired. Here that takes an hour by default.

The options were weighed by reading Iceberg's bytecode, and none was built.

| Option | Why not |
| --- | --- |
| List the first snapshot of each stream | The offset is in the client's checkpoint, and a load does not name it. It can be any snapshot that the table has ever had. |
| List every expired snapshot as an empty append | The list has no bound. The same walk serves a stream that really is that far behind, which would then skip rows in silence. |
| List every expired snapshot as a barrier | The walk opens each one's manifest list, so it fails as before. |

The fix belongs in Iceberg. Until then, such a job needs a processing-time trigger.
