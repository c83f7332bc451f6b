# `--values-from` took the quotes of CSV for part of the values

**Found by** an outside test of files and their formats, as a lead.

**How it showed.** `scan --columns name -o names.csv` and then `lookup --values-from names.csv` gave 2 of 7 rows, and no error. It missed `+y`, `a,b`, empty text and others.

**Cause.** Each line was a value as it stood, with its quotes and the apostrophe that guards against formulas. The header was a value too. `delete` reads its files as CSV, and was right.

**Fix.** `ValuesFile` reads a file as CSV if its first line names the index's columns, and it is named `.csv` or has quotes and that line ends in CRLF. Any other file is a list as before. It is refused if a line looks like a guarded cell, or if it is named `.csv` and a line starts with a quote.

**Cost.** Such a file takes one more request, for the index's columns.

**Test.** `CommandsTest.aScansCsvGivesTheValuesOfALookupAndTheKeysOfADelete`.
