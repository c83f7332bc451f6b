# Spark's functions saw that an index's rows come in other partitions

**Found by** outside tests of Spark (`spark/04`, `spark/10`) and of PySpark.

**How it showed.** Seeded functions drew other values, and a join on generated row numbers lost rows. A Delta `DELETE` with a Python function reported three rows and deleted one.

**The cause.** The extension listed the functions that depend on partitions, and the nodes that spoil `input_file_name()`. Both lists were short. Spark reads ahead for Python, so each row had the last file's name.

**The fix.** `KnownExpressions` lists the non-deterministic functions that do not depend on partitions, and `input_file_name()` is trusted only above nodes that pass each row on at once. All else is scanned.

**The cost.** A user's non-deterministic function, or a Python function in the condition of a Delta change that copies files, means a scan. `uuid` does not say who chose its seed, so one of 2^48 or more is still taken for Spark's own.

**The test** is `SparkExtensionTest.aFunctionThatIsNotKnownToIgnorePartitionsMeansAScan`.
