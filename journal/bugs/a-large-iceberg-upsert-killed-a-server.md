# A large Iceberg upsert ran a server out of memory

**Found by** a tester of Iceberg clients. One commit in the shape of Flink's upsert, with four delete files of 5 million keys each, ended a server of 1 GiB. One file with over 256 MiB of keys was told to split itself, which such a client cannot do.

**Cause.** `KeyDeletes` made one part of each file, four at a time, and counted none of that against the heap.

**Fix.** It cuts a file's keys into parts that take at most a sixteenth of the heap to write, and large files take turns at the `HeapGate`. An upload's `PartSeries` was not used, because it refuses more than 8 million rows.

**Cost.** Large delete files are converted one after another, and their commit has more parts. Not timed.

**Test.** `KeyDeletesTest`. It shows the cutting, and only the tester's script shows the turns.
