# An Iceberg append wiped a missing column

An outside test found it (`caveats/04`). PyIceberg fills a missing column with nulls, which passed even under `refuse`. There a field of nothing but nulls now counts as left out. By default it still wipes, as a null that was meant must.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `JavaWriteTest.anOwnerWhoRequiresAllColumnsHasAColumnOfNullsDoubted`.

**No fix is possible for the default.** PyIceberg 0.11.1 appended `{id: 1}` and `{id: 1, p: null}` to one table. With `p` a `long`, a `date` or Arrow's `large_string`, the two data files had the same MD5. The first must not wipe `p`, and the second must, so no rule serves both.
With Arrow's `string` the files differed in the Arrow type that they note. That is no evidence, since a writer that means its nulls can use either type.

**Our Spark connector can tell them apart.** In the analyzed plan a filler is a null literal that has its type already, and a null in SQL is a cast. The extension sends the ids of the filled columns as a property of the snapshot, and the sequencer judges them as it does any other omission. Below feature level 5 the server does that before the commit.
Such an append now searches for the rows that it replaces, and is refused if they have values there, or if a table with no index on its key is too large to search. A `MERGE` that leaves a column out of only some of its clauses is not guarded, and nor is Trino with our plugin. The test is `SparkExtensionTest.aColumnThatAStatementLeavesOutIsNotWipedAndANullThatItNamesIs`.
