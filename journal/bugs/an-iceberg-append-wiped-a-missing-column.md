# An Iceberg append wiped a missing column

An outside test found it (`caveats/04`). PyIceberg fills a missing column with nulls, which passed even under `refuse`. There a field of nothing but nulls now counts as left out. By default it still wipes, as a null that was meant must.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `JavaWriteTest.anOwnerWhoRequiresAllColumnsHasAColumnOfNullsDoubted`.
