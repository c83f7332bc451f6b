# Lookups as Parquet were not counted

**Found by** a tester of the clients. Thirty lookups at once, each of 1,000 rows of 60 KB as Parquet, ended a server of 1 GiB. As CSV they passed.

**Cause.** A lookup claimed memory once it had sent 128 KiB, and Parquet sent nothing until a row group of 64 MiB was full.

**Fix.** What the output holds counts as sent, and a lookup's row groups end at 8 MiB, which fits the claim of a large lookup.
Claiming a whole row group, as scans do, would have let only a third as many run at once.

**Cost.** A lookup's Parquet has smaller row groups, and one of over 128 KiB can get 503 from a busy server, as CSV could already.

**Test.** `SmallHeapTest.lookupsOfAFewLargeRowsAsParquetAreAnsweredOrTurnedAway`.
