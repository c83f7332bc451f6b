# An equality delete of one zero took the rows of the other

**Found by** random histories of an Iceberg source with `float` and `double` keys, each compared with Iceberg Java's own read. Release 0.5.0 does the same, so it did not come with the tail.

**How it showed.** A source had rows with `0.0` and `-0.0`, and an equality delete of `-0.0`. Iceberg Java kept the first row. Scans, lookups and plans of the followed table had neither, and nothing failed.

**Cause.** Deleted keys are encoded as an index's keys are, in which the two zeros are one value. Iceberg's readers compare boxed numbers, which tell them apart. NaN and null agree on both sides.

**Fix.** A file of equality deletes with a zero in a floating-point column makes the snapshot `not_ready`, as one with a null in a struct does. Rewriting the data files ends that. `FollowTest.anEqualityDeleteByOneZeroNeverTakesTheRowsOfTheOther` has both zeros.

**Cost.** Such a file is refused also where no row has the other zero, and the answer was right. Applying it exactly would need keys that keep the sign in the tail, in settling and in comparisons, beside indexes that must not. Floating-point columns cannot be identifier fields, so few sources delete by them.

**Not mended.** A table that has already recorded such a delete keeps its answers until it is next compared with its source.
