# Polars applied position deletes to other files

**Found by** an outside test of following (`following/09`).

**How it showed.** Polars left out live rows of a followed table.

**The cause.** Iceberg plans a delete file with no exact bounds of its paths with every file of its partition. Polars takes its positions and ignores its paths.

**The fix.** A plan for a client that may be PyIceberg gives a task only the delete files that name its data file. With `warehouse=plain` there is no plan, and the fault stays.

**The cost.** Each server reads the paths of such a delete file once.

**The test** is `FollowTest.polarsGetsPositionDeletesOnlyWithTheFilesThatTheyName`.

**Later.** The readers that were still misled [are now refused](misleading-files-were-served-when-too-many-to-copy.md).
