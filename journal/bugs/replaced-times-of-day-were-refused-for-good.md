# Times of day that had all been replaced were refused for good

**Found by** a tester of [the guard of old units](old-times-of-day-mixed-their-units.md). An upsert under 0.3.0 had replaced every row that 0.1.0 imported, and after the upgrade each scan was refused.

**Cause.** The guard counted files that have no live row, and compaction then recorded their unit for good.

**Fix.** Such files do not count, and a refusal is not remembered. Reads are still refused until the deletes are folded, so the error now names `tidemark compact`.

**Cost.** Each refused read looks at the cached units again. An earlier instant at which such a file had live rows is no longer guarded.

**Test.** `TimeUnitsTest.aUnitWhoseRowsWereAllReplacedCountsNoMore`.
