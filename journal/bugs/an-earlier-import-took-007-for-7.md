# A table that an earlier release imported took 007 for 7

**Found by** [the fix of `journey/05`](007-replaced-7-in-an-imported-table.md), which left it.

**Cause.** Earlier releases noted no guess for Parquet's numbers, and their note looked like a complete one.

**Fix.** A complete note has the id 0, which they pass over. Without it, all numbers count as guesses if the table's first file is an import. Beside it, a guessed `float` rounded whole numbers of eight digits, as a `double` once did with sixteen.

**Cost.** The owner of such a table declares a column once if padded numbers are meant. Its uploads look at its first file's entry until then.

**What is left.** Once that file is compacted and forgotten, the table looks like one whose types were declared, where `007` must be 7.

**Tests.** `UnclearInputTest.anImportOfAnEarlierReleaseIsGuardedAsANewOneIs` and `aWholeNumberIsNotRoundedInAGuessedFloat`.
