# A savepoint stopped a Flink upsert job for good

**Found by** an outside test with stock Flink.

**How it showed.** A savepoint was taken while no rows came, and a row came before the next checkpoint. That checkpoint's commit got 400, and so did each restart from it.

**Cause.** If several checkpoints are due and one has deletes, Flink commits a row delta for each. An empty one has the operation `overwrite`, which was taken only with delete files.

**Fix.** A Flink job's snapshot that removes no file counts as an append, whatever it is called. Flink's `INSERT OVERWRITE` says `replace-partitions` and stays refused, since as an append it would keep the rows of a concurrent commit. It costs nothing.

**Test.** `StreamingWriteTest.flinksCheckpointWithNoRowsCommitsThoughItIsCalledAnOverwrite`. The tester's job now passes with both of Flink's sinks.
