# `write` refused a scan's JSON

**Found by** an outside test of clients. `write` refused the file of `scan -o x.json`. A table that was created from it got the whole document as one row.

**Cause.** The reader knew objects and arrays of them, and not an answer's document.

**Fix.** A file that begins exactly as such a document gives its `rows`. In a table with the columns `instant` and `columns` it is still one row. A document that another tool has reformatted is not recognized.

**Cost.** None.

**Test.** `RareInputTest.aScanAsOneJsonDocumentCanBeWrittenAgain`.
