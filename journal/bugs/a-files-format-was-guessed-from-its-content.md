# A file's format was guessed from its content

**Found by** our own `journey/91` and `journey/93`.

**Cause.** `--values-from` took whatever it did not recognise for one value a line, and a scan's document was recognised only on one line at a file's start.

**Fix.** An unknown ending needs `--values-format`. A pretty-printed document gives its rows, and any other is refused. [The decision](../decisions/paths-and-formats-are-never-guessed.md) has the options.

**Tests.** `ValuesFileTest.anotherEndingNeedsAFormatAndLinesAreThenTakenAsTheyAre` and `ColumnGuesserTest.aScansDocumentGivesItsRowsOrIsRefused`.
