# The generic reader missed -0.0

**Found by** an outside test of the manual's caveats (`caveats/19`).

**How it showed.** `IcebergGenerics` gave no row of `-0.0` for `x >= 0`, though a lookup does.

**The cause.** Iceberg Java puts `-0.0` before `0.0`. We had taken that for what its caller meant.

**The fix.** That reader applies the filter which the plan sends back. `FloatComparisons` gives each zero in it the sign that includes or excludes both. With no plan the server never sees the filter.

**The cost.** A program can no longer tell the zeros apart by a filter.

**The test** is `ManifestReadersTest.underAPlanEveryComparisonTakesBothZerosForEqual`.

`ExtremesTest` had demanded Iceberg's order of the zeros, and so the bug. It runs the same filters, and now takes the zeros for equal, as the manual does.
