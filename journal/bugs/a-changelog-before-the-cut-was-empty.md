# A changelog from before the listed commits was empty

**Found by** an outside test with stock Spark.

**How it showed.** `create_changelog_view` for a window of time gave no rows once 100 later commits had been made, though all were retained.

**Cause.** The barrier at the cut had no parent, so the table seemed to begin there. Spark found no snapshot in the window and opened nothing.
The last snapshots of streaming writers, which are listed before the barrier, stood at their own old times, so a window between two of them was empty too.

**Fix.** A cut chain begins with a parent that is not listed, on which Iceberg throws "Cannot find snapshot older than". The writers' snapshots stand at the time of the cut.

**Cost.** None.

**Test.** `IncrementalReadTest`.

**Limit.** By reading, a window with an end and no start, which ends before the cut, is still empty in Spark, as on an Iceberg table whose snapshots have expired. A barrier at time 0 would catch it, but then a window with a start would find
that barrier at both ends and be empty again.
