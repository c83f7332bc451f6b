# One file of equality deletes exhausted every worker

**Found by** an outside test of following, `following/04`. A file of 14 MiB with 30 million keys ran each worker out of memory, and following stopped.

**Cause.** A pass over the data files was bounded by whole delete files, and by their writers' counts.

**Fix.** `KeyPasses` counts the bytes of the keys as it reads them, and begins a pass at 128 MiB, also within a file. Files that should fit together are still read at once. If they do not, they are read again in turn.

**Cost.** Such a file takes as many passes as the same keys in small files. The way through an index still trusts the writer's count, up to a million keys.

**Test.** `KeyPassesTest`.
