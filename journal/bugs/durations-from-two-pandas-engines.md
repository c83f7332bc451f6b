# One duration became two numbers, by pandas' two engines

**Found by** an outside test of imports.

**How it showed.** One data frame was saved with pyarrow and with fastparquet. One second read as 1000000000 and as 1000000, by `import` and by `write`.

**Cause.** fastparquet stores a duration as a time of day in microseconds, and only Arrow's durations were held to a unit.

**Fix.** In a file of fastparquet's, a time of day counts as a duration. The outline says so, which every route reads.

fastparquet 2025.12 stores `timedelta64[s]` and `[ms]` unconverted, and still calls them microseconds. We thought of taking the unit from pandas' note. But pyarrow and fastparquet itself read such a file as microseconds, so we did too. That let one second be 1 beside 1000000, and pandas 3 cannot read such a file back at all. The note now gives the unit.

**Cost.** None.

**Test.** `ImportedValuesTest.durationsOfFastparquetCountMicroseconds`.
