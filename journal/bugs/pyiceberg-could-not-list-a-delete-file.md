# PyIceberg could not list the entry of a delete file

**Found by** an outside test of the manual's caveats (`caveats/39`).

**How it showed.** `inspect.entries()` raised a `TypeError` on a table with a deleted row.

**The cause.** It needs each entry's column sizes, which only our data files had.

**The fix.** Delete files get an empty map too. A manifest that is already stored stays as it is.

**The cost.** None.

**The test** is `test_the_entries_of_a_table_with_a_deleted_row_are_listed`.
