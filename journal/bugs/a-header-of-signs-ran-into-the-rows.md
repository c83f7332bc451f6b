# A header with no letter or digit ran into the rows

**Found.** A tester of query engines read this in the code. Under `%,€` the row `a, b` lost its space. Our own CSV quotes such a value, so the test uses another program's.

**Cause.** The search for the separator took a line with no letter or digit for a blank one, and judged the next line instead.

**Fix.** Any character but a space, a quote or a separator makes a line the header.

**Cost.** None.

**Test.** `RowFilesTest.aHeaderWithNoLetterOrDigitStillDecidesTheSeparator`.
