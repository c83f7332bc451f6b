# `write` refused a scan's JSON

**Found by** an outside test of clients. `write` refused the file of `scan -o x.json`. A table that was created from it got the whole document as one row.

**Cause.** The reader knew objects and arrays of them, and not an answer's document.

**Fix.** A file that begins exactly as such a document gives its `rows`. In a table with the columns `instant` and `columns` it is still one row. A document that another tool has reformatted is not recognized.

**Cost.** None.

**Test.** `RareInputTest.aScanAsOneJsonDocumentCanBeWrittenAgain`.

## Two documents in one file

**Found by** a tester of that fix. Only a file's first document was opened. The second was read as a row, so a table that was created from the file got the columns `instant`, `columns` and `rows`, and with those it took both documents as rows.

**Fix.** A file that begins with a document gives the rows of every document in it. Anything else after one is an error with its line.

**Left.** A document behind plain rows is still read as a row. A table with other columns refuses it, and one that is created from that file gets its three fields as columns.

**Test.** `RareInputTest.severalDocumentsInOneFileGiveTheRowsOfAll`.

What this left open [is now refused](../decisions/paths-and-formats-are-never-guessed.md).
