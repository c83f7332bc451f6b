# `rebase-appends=false` missed a commit of the same session

**Found by** a tester (`sql/14`).

**How it showed.** An insert-only `MERGE` added a row that another statement of its Spark session had just added.

**The cause.** The check went by a cookie of the session's last scan, which the other statement's commit cleared.

**The fix, and its cost,** are in [the decision](../decisions/what-a-statement-has-read.md). A scan of the empty table, which sends no request, now counts too.

**The test** is `ReadThenAppendTest.noOtherStatementOfTheSessionHidesACommitFromATableThatForbidsIt`.
