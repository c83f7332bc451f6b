# A quoted name with a dot filtered another column

**Found by** a tester, with `queries/06`.

**How it showed.** In `tidemark query`, `parent."service.name" = 'web'` tested the table's own column `service.name`, and `"No." = 7` tested `No`, with no error.

**Cause.** JSqlParser splits a quoted name at its dots and overwrites the qualifier, and `SqlFilter` trusted those parts.

**Fix.** `SqlText` hides the dots inside quoted names from the parser, as it does backslashes.

**Test.** `SqlFilterTest.aQuotedNameStaysAsItWasGiven` takes about 1,700 names of awkward pieces, alone, behind a qualifier and before a field.

The same tester saw a stack trace for a sum of 20,000 terms. The guard against deep recursion now covers the whole translation, and not only the parser (`aLongSumIsRefused`, which was not run without it).

**Cost.** A quoted name cannot have the control character U+0001.
