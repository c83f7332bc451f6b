# Reads that waited for settling took every place of a server

**Found by** a tester of the fix that lets a read wait for settling. One table's lookups, 100 a second, each waited 10 s, and half of another table's lookups got 503.

**Cause.** A waiting read keeps its place among the server's 512, and nothing bounded the waiters.

**Fix.** At most 32 reads of a table wait on a server. The others are refused at once, as before that fix.

**Cost.** Under a heavy load of reads, most are still refused while the tail is too long.

**Test.** `ProgressTest.onlySomeOfOneTablesReadsWaitForSettling`.
