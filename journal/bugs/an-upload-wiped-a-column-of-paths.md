# An upload wiped a column of paths

An outside test found it (`caveats/01`). Parquet without the column that the table took from its folders made it null. Such columns were kept from the search on purpose, and no longer are.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `UnclearInputTest.aProgramMayLeaveOutOnlyWhatTheTableKeepsInPaths`.
