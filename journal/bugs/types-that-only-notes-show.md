# Types that only a note or a name shows

Outside tests of imports and a review of known bugs found these. The tests are in `ForeignTimesTest` and `ImportedValuesTest`.

- **Hive 2's Julian dates** got in, since that Hive leaves no note. Its schema's name now marks it. Reads make the same check, so a value that an earlier release let in is an error and no longer another day.
  An index still holds the stored day, so a lookup of the day that was meant finds nothing.
- **Durations** in two units became different numbers. Converting would change what older nodes read, and their log has no room for a file's unit. So a table property holds the unit, and another is refused.
  A commit of `files` reads its first footer once more to look for durations. See also [what a tester found](durations-locked-in-a-wrong-unit.md).
- **Intervals, variants and geometries** lost their types in compaction. They give no new table its columns now, but still fit a column that a user declared as binary. DuckDB's default geometry showed only in
  GeoParquet's note, which we missed at first.
- **A folder's widest type** depended on the order of its files, because only three widenings were known.

Times of day that 0.1.0 imported were [dealt with later](old-times-of-day-mixed-their-units.md).

**Cost** (by reading, not timed). A commit of `files` reads one more footer, and a file with an interval, variant or geometry gives no new table.
