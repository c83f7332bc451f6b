# An Iceberg table with both zeros in one partition was refused

**Found by** an outside test of files and their formats, as a lead. No release had it.

**How it showed.** The import of a table that is partitioned by a double failed with "some rows have another x than its partition", if a file held `0.0` and `-0.0`. Release 0.3.0 took it.

**Cause.** The new check of rows against their partition compared the values as text.

**Fix.** It takes the two zeros for equal. Each row keeps the zero that its file has.

**Test.** `RegisterTest.bothZerosAgreeWithAPartitionOfZero`.
