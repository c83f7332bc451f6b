# A Java map wiped a field that it did not name

**Found by** an outside test of the Java client. A struct given as `Map.of("name", …)` made the stored `postcode` null, even under `--missing-columns refuse`.

**Cause.** Only the readers of files noted the fields that a row leaves out. A program's rows went into the part with no such note.

**Fix.** `SparseRows` notes them, so the commit judges them as it does JSON. A null that is meant needs a map that holds it. The cost is one more walk over the nested values of a keyed table, which was not timed.

**Test.** `WipedValuesTest.aProgramsMapWipesOnlyTheFieldsThatItNames`, at each depth and by both ways of uploading.
