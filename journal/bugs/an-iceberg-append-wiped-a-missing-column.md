# An Iceberg append wiped a missing column

**Since 0.6.0** the default is fixed too, by refusing both requests unless the writer has declared upserts. The connectors' guards are gone. See [the decision](../decisions/declared-upserts.md).

An outside test found it (`caveats/04`). PyIceberg fills a missing column with nulls, which passed even under `refuse`. There a field of nothing but nulls now counts as left out. By default it still wipes, as a null that was meant must.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `JavaWriteTest.anOwnerWhoRequiresAllColumnsHasAColumnOfNullsDoubted`.

**No fix is possible for the default.** PyIceberg 0.11.1 appended `{id: 1}` and `{id: 1, p: null}` to one table. With `p` a `long`, a `date` or Arrow's `large_string`, the two data files had the same MD5. The first must not wipe `p`, and the second must, so no rule serves both.
With Arrow's `string` the files differed in the Arrow type that they note. That is no evidence, since a writer that means its nulls can use either type.

**Our Spark connector can tell them apart.** In the analyzed plan a filler is a null literal that has its type already, and a null in SQL is a cast. The extension sends the ids of the filled columns as a property of the snapshot, and the sequencer judges them as it does any other omission. Below feature level 5 the server does that before the commit.
Such an append now searches for the rows that it replaces, and is refused if they have values there, or if a table with no index on its key is too large to search. The test is `SparkExtensionTest.aColumnThatAStatementLeavesOutIsNotWipedAndANullThatItNamesIs`.

## Spark's other statements

We had listed by reading that a `MERGE` may leave a column out of only some clauses. A test showed the loss. It takes a row that is "not matched" though its key is in the table, as under `ON t.id = s.id AND t.status <> 'closed'`.
The same test and an outside one found a sibling: a `MERGE` with `WHEN MATCHED`, or an overwrite, that finds nothing to change commits as an append. Its plan is no `AppendData`, so it had no note at all.

The extension now notes those plans too, and a column as soon as one clause fills it. That alone would have refused a row to which another clause gives a new value, so the catalog counts only the nulls of a noted column as left out (`Fillers`).

**The cost.** The sequencer reads a noted column if it is nested or the footer shows a value in it. A file does not show which clause made a row, so a null that another clause of that statement names is refused too where it replaces a value. Naming it in every clause avoids that. None of this was timed.

An outside test then found that Spark also fills a struct's missing fields, under `spark.sql.mergeNestedTypeCoercion.enabled`. The extension now follows Spark's expressions into structs, lists and maps, and the catalog takes the ids of fields at any depth.

**The tests** are `SparkExtensionTest.aColumnThatOneClauseOfAMergeLeavesOutIsNotWiped` and `aNestedFieldThatAMergeFillsIsNotWiped`.

## Trino and Flink

**Our Trino plugin can guard an `INSERT`.** Trino leaves out the fillers for a connector that says it supports missing columns. The plugin says so for a keyed table of Tidemark's, and writes files with only the named columns (`PartialInserts`). From feature level 5 the sequencer already guards what a file lacks. A note in the snapshot would have worked below it too, but Trino's commit has no place for one that a plugin can reach.

The test showed a hole in the catalog. A file that it writes anew, as it does any with UUIDs, gets every column, and so no longer lacked any. The columns that all of a commit's files lack now count as fillers there. That also guards a writer that does not know of an added column.

**The cost.** Such inserts collect no statistics, which the catalog never kept. By reading Trino's planner, an `INSERT` of some columns fails under a row filter, which is bound to all of them.

**What cannot be guarded.** For a `MERGE`, Trino's `beginMerge` names only the columns that are updated, and the inserted rows come with their fillers. Our Flink connector only looks rows up: Flink writes through Iceberg's own sink, where none of our code runs.

**The test** is `TrinoTest.aColumnThatAnInsertLeavesOutIsNotWipedAndANullThatItNamesIs`.

## A copy beside a whole file

An outside test of the connectors found two holes in that. PyIceberg's `add_files` wiped a value if one file was written anew for lacking a middle column, and another file had the column: only what all files lacked was noted. At feature level 4 one file was enough, since the server's own check got only the client's note.

Now a field counts as filled in if any file that was written anew lacks it, and the server's check gets the same list as the sequencer.

**The cost.** The note is for the whole commit, so a null that another of its files means in that field is refused too where it replaces a value. Separate commits avoid that. A copy with only its original's fields would be exact, but needs nested types pruned, and was not tried.

**The test** is `AppendedValuesTest.aCopyWipesNoColumnThatOnlyItsOriginalLacks`, at levels 4 and 5.

## A sorted copy

The same outside test gave the property `tidemark.key` to a sorted table in another catalog. Trino's `INSERT` failed if it left out the sort column, which the narrowed schema lacked. Tidemark's tables are never sorted, so the plugin now leaves sorted ones to Trino. The test is `TrinoTest.anInsertMayLeaveOutTheSortColumnOfACopyThatKeptTheKeyProperty`.
