# False bounds made a client skip rows

**Found by** an outside test of the manual's caveats (`caveats/15`).

**How it showed.** PyIceberg missed a row of a categorical column that fastparquet had written, though a lookup found it.

**The cause.** fastparquet takes such bounds in the order of the categories. We ignore them, but the client's reader does not.

**The fix.** For a table of our own, such a column is compared with its bounds, and a file that breaks them has a quirk. A plan that filters on that column is then refused, and a purge mends the file. The first version refused every read of the file, also those that were right.
**A followed table still has the bug**, as its source does. Its manifests repeat the bounds and do not name the writer, so a plan would have to open every file that it rules out, and then copy those that mislead. Files that were taken in earlier are not inspected again.

**The cost.** The categorical columns of fastparquet's files with statistics are read once.

**The test** is `HiddenNaNTest.soIsAValueThatFastparquetLeftOutOfItsBounds`.
