# A lookup passed over a misspelt column

**Found by** a tester of [an earlier fix](a-lookup-dropped-a-column-of-its-values.md) (`operator/73`). A CSV headed `depot,postcod` gave all rows of the depot.

**Cause.** A file may name only an index's first columns, and may have other columns too.

**Fix.** It may do both only if those others are columns of the table. A measure of likeness would have missed `zip` for `postcode`. A header with only a later column of the index was taken for a value, and is refused too.

**Cost.** One request for such a file. A column of notes beside a part of the index must be removed.

**Test.** `UnclearInputTest.aMisspeltColumnOfValuesWidensNoLookup`.
