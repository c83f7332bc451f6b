# A later part of a commit wiped an earlier one

An outside test found it (`caveats/42`). The search looked only at the table, and not at the commit itself.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `WipedValuesTest.theRowsOfOneCommitAreJudgedInTheirOrder`.
