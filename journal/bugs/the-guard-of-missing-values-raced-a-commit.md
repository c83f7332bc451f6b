# The guard of missing values raced a commit

An outside test found it (`caveats/02`). A value that was committed between a sparse upload and its commit was wiped, since only the upload searched.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `WipedValuesTest.aValueThatIsCommittedAfterTheUploadIsKept`.
