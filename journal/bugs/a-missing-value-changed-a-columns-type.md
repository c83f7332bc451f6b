# A missing value changed a column's type, and the folder was refused

**Found by** `journey/75` and `iceberg/95`. pandas types each day's file by its values: one missing integer makes the column `double`, and so does a column with no value. Such a folder was refused, unless statistics showed the column to be empty. With over 256 such files, Iceberg clients were refused too.

**Cause.** A column fitted or not by the footer alone.

**Fix.** The footer now only proposes how a misfit may fit: as other numbers, or as empty. The inspection then holds the values to that, before anything is acknowledged, and in a file of any size. Leaving it to reads, as other checks are, would have turned a clear refusal into one value that stops an index.
Only files that used to be refused pay for it. Doubles are read whole, integers only if they have no bounds, and a column that may be empty only if no bound shows a value.

From 2⁵³ on, a double may stand for several integers. pandas may have rounded those, so they are refused in both directions.

| A new table whose files have integers and doubles | Verdict |
| --- | --- |
| `long` if all doubles are whole | It reads a column of every file, and tomorrow's price of 1.5 is refused. |
| **`double`** | It is what `pandas.concat` gives, and the bounds of the integers settle it. Whoever wants `long` creates the table first. |

Where files disagree on a type, a new table asks which of the types have a value at all. That takes one more footer for each type that has, and the pages of those files that have none and no statistics.

**Iceberg clients.** They promote neither way, so they get copies. The limit on copies was there to bound one request's wait. A plan now has as many pages as keep each near that limit, so the work follows what the client is about to read. A client that scans by manifests waits for all copies in its load. We kept the limit for other loads, since a writer would wait for copies that it never opens.

**Levels.** An earlier node cannot convert the numbers, and would take a column that is called empty on trust. So both need level 6 for files in place. Uploads are converted as they arrive, and need none.

**Left.** A struct in which only some fields are empty and mistyped, an empty list for a plain column, and an empty column beside a path's value of that name. `warehouse=plain` gets no copies outside PyIceberg, and so an error until a purge.

**Tests.** `DataFramesTest`, `RareInputTest.wholeDoublesFitIntegersOnEveryRoute`, `test_integers_that_a_missing_one_made_double_are_read_as_integers`, and the two scripts.
