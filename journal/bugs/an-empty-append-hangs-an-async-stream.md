# An empty append hangs a stream that plans asynchronously

**Found by** a tester of [the fix for quiet streams](a-quiet-table-ended-a-spark-stream.md), which caused it. It is open (`known-bugs/iceberg/43`).

**How it shows.** A Spark stream with `warehouse=streams` and Iceberg's option `async-micro-batch-planning-enabled` gives no more rows after a compaction, and no error, also after a restart. It worked in 0.3.0.

**Cause.** That planner waits for a file that ends at its offset, and the empty append before each compaction has none.

**Why the fix stays.** Without it, every stream with default options fails for good once its table has been quiet for one retention. The option is off by default, and such a stream works with `warehouse=manifests`.
A file of no rows in that append might serve both. It was not tried.

**Cost.** None, since nothing changed.

**Later.** The hang was [removed](guards-for-iceberg-clients-failed-open.md).
