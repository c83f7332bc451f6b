# A limited token read a dropped table's file

**Found by** an outside test of access (`operator/71`). A `write` token with patterns took in a hidden table's file after a drop that kept its rows.

**Cause.** `FileAccess` asked only the tables that have a name.

**Fix.** It asks the kept ones too, and after the others, so that a drop in between hides nothing. Once no rows are kept, the file is like any other in an allowed place. That costs such a token one more listing for each request that names a file.

The same class replaced its own refusal for over 256 hidden tables by a 503, which clients repeat (`api/04`). It now lets that 403 through. The limit stays, since each hidden table must be loaded.

**Tests.** `TableAccessTest.norCanThoseOfADroppedTableWhoseRowsAreKept` and `tooManyHiddenTablesGiveARefusalThatNobodyRepeats`.
