# An estimate of a wide index ended a server

**Found by** the full audit. An estimate of an index that included 10,000 columns ran a server of 256 MiB out of heap in `SortedEncoder.flush`.

**Cause.** An encoder's buffer has room for the worst case of every field, which is kilobytes each, and included columns had no limit. A build's encoders are the same.

**Fix.** An index may include 2,000 columns. Indexes that exist are not checked.

**Test.** `GrowingWorkTest` estimates and builds one of 2,000 on small heaps, and gets 413 for one more.

**Cost.** A wider covering index can no longer be made.
