# An imported file disagreed with its partition

**Found by** an outside test of clients.

**How it showed.** Spark's `add_files` took in a file of `day=2027-01-05` with a row of the day before. Spark and a follower read the partition's day, and an import of that table gave the row's.

**Cause.** The import used a partition's value only for a file that lacks the column.

**Fix.** Such an import is refused, and names the file. Taking the partition's value would leave PyIceberg, which reads the row's, at odds with our scans and indexes for good. The manifest's bounds and null count clear most files, and the column is read for the rest.

**Cost.** The server reads that column where the manifest proves nothing: with no statistics, for text of over 16 characters, and for floating-point numbers.

**Test.** `RegisterTest.aFileThatDisagreesWithItsPartitionIsRefused`.
