# `CREATE TABLE AS` dropped the period of erasure

**Found by** an outside test with stock Spark.

**How it showed.** A table made with `tidemark.erase-seconds=5` had the default of ten days, with no error, and a deleted row stayed in its file.

**Cause.** A staged creation stores nothing. Its commit sends back the properties that it was served, and those had the key and the retention but not this period.

**Fix.** A table whose owner chose the period serves it as a fixed property. Serving the default too would have made every staged table opt in to the rewriting of imported files.

**Cost.** None.

**Test.** `JavaWriteTest.aStagedCreationKeepsItsPeriodOfErasure`.
