# Sparse columns of Polars passed the guards

An outside test found it (`journey/16`). Polars multiplies a count of nulls by the pages, so a chunk seemed to have no value.

**Fix.** A chunk is empty only if the counts are equal and it has no bounds. Bounds and the checks of values share that rule.

**Test.** `UnclearInputTest.eachWritersUnitIsKnown`.
