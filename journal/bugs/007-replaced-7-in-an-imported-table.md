# 007 replaced 7 in an imported table

An outside test found it (`journey/05`). Parquet's numbers did not count as guesses, nor did `int` and `float`.

**Fix.** They do in new tables. A table that was imported earlier has no such note.

**Test.** `UnclearInputTest.aPaddedNumberFitsNoGuessAtAnyDepthOrFromAnyFormat`.
