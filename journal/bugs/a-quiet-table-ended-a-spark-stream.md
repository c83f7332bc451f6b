# A quiet table ended a Spark stream

**Found by** an outside test with stock Spark.

**How it showed.** A stream had read every row. Ingest paused and the table was compacted. One retention later the stream failed with "the snapshot was expired or removed", and so did each restart.

**Cause.** Spark's offset rests only on an append. The compaction replaced the last one, which then expired.

**Fix.** With `warehouse=streams`, each compaction of a table with no key is listed after an empty append, which lasts as long as it does. A running stream moves on to that. It has the compaction's manifests, so reading it gives the right rows, and its time, so a stream that starts from a time skips nothing.
It is left out while the table's compactions have their instants as ids, since a server of 0.3.0 would not list it.

| Option that lost | Why |
| --- | --- |
| Go on listing the last commit | Spark opens its manifests at each poll. With none, a stream that is in the middle of it would skip rows, and the real ones name files that are gone. |
| Keep the last commit from expiring | It would keep replaced files and erased rows for as long as the table is quiet. |

**Cost.** A stream runs an empty batch or two for each compaction. One that is stopped from before the compaction until the retention has passed still fails.

**Test.** `IncrementalReadTest.aStreamThatRestsOnlyOnAppendsKeepsItsPlaceWhenTheLastCommitExpires`. Stock Spark and Flink also read each row once across three compactions.
