# Defaults and promotions belong to columns

**Problem.** A followed column with an `initial-default` could not be read, and Trino gives one to every column that is created with `DEFAULT`. A `date` that version 3 promotes to a timestamp made each read of it `damaged`. Both were seen with outside scripts.

**Options.**

| | Cost of `ADD COLUMN ... DEFAULT` | Verdict |
| --- | --- | --- |
| A constant in each file's binding, as for a partition | A binding never changes. So every footer is read, every file is taken in and indexed again for all indexes, and history expires. | No. In 0.5.0 that change cost the other columns nothing. |
| A record that binds files anew in place | Every footer, and a record of all files | No |
| `Column.olderFiles`, which the reader applies to a file that lacks the field | One record of the schema | Chosen. Tables that are followed already get it with their next look. |

These costs were read from the code, and not measured. The test counts the full comparisons, and there is none.

**A null partition** is bound to no field, and would have got the default. Its binding now names a field that no file has. A table that 0.5.0 followed, and that is partitioned by a column with a default, is compared once, and its earlier snapshots expire.

**Dates.** Nanoseconds are a `long` to us, so the types cannot tell a promotion from a replacement. Own tables' files have field ids too, and must not take a date for a timestamp. So the column says that it has held dates.

**Old nodes** would ignore the field and give nulls, so it needs level 6. Below that the column is refused as before.

**Left.** The connectors do not use an index on such a column, since their requests do not say which default the query's schema has. Equality deletes by it are still refused.

**Tests.** `FollowTest`: `filesThatLackAColumnHaveItsDefaultAndAreNotIndexedAgain`, `aPartitionOfNullsDoesNotHaveTheDefault` and `aDateThatIsPromotedIsItsMidnight`.
