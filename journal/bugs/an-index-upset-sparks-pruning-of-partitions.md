# An index upset Spark's pruning of partitions

**Found by** an outside test of Spark (`spark/06` and `spark/07`).

**How it showed.** A third table of a join lost all its rows when the small side changed between two evaluations. Another join failed on a `cast` in a partition that Spark would not have read.

**The cause.** We took Spark's run-time filters for mere savings. Each has a copy of the join's other side, which was pinned to an evaluation of its own. And an index gives rows of every partition.

**The fix.** `RuntimeFilters.renewed` gives each filter the side that the join really reads. A scan whose pruning lies below an expression that is not known never to fail is left alone. Applying the filter to the held rows was ruled out by reading: Spark drops it when the other side is no longer the one that is broadcast.

**The cost.** Such a join uses no index on that table.

**The test** is `SparkExtensionTest.partitionsThatSparkPrunesAsItRunsAreNeitherLostNorRead`.
