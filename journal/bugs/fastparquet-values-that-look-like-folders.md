# fastparquet's values that look like further folders were cut

**Found by** a tester of [the guard against slashes](fastparquet-values-were-cut-at-a-slash.md). In a table that is divided by `site` and `k`, the site `a/k=b` came in as `a`.

**Cause.** The guard let any folder pass that is named for one of the file's partition columns.

**Fix.** The folders beneath a column's own must be those of later columns, each once and in order. A path that gives one column two values is refused too.

**Cost.** A dataset that fastparquet divided by `year` is refused beneath a folder `year=` of another value. One of the same value passes, so the value `a/site=a` still reads as `a`.

**Test.** `PathValuesTest.aValueOfFastparquetThatLooksLikeFurtherFoldersIsRefused`.

**No fix is possible for a slash at the end of a value.** fastparquet strips it before it makes the folder, and notes no values in its footers. Writing `example.org/` and `example.org` gave the same paths and the same bytes in every file,
`_metadata` too, and fastparquet itself reads both as `example.org`. Only refusing all its text partitions would catch it. `known-bugs/files/41` stays.
