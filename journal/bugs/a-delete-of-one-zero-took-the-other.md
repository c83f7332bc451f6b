# An equality delete of one zero took the rows of the other

**Found by** random histories of an Iceberg source with `float` and `double` keys, each compared with Iceberg Java's own read. Release 0.5.0 loses the same zero, so it did not come with the tail.

**How it showed.** A source had rows with `0.0` and `-0.0`, and an equality delete of `-0.0`. Iceberg Java kept the first row. Scans, lookups and plans of the followed table had neither, and nothing failed.
Once the zeros were left out, the histories lost two rows with NaN in the same way.

**Cause.** Deleted keys are encoded as an index's keys are, in which the two zeros are one value. Iceberg's readers tell them apart.
NaN equals itself on both sides. But bounds leave it out, and Iceberg Java passes over a delete file whose bounds miss a data file's. So there a row's life depends on its neighbours. Our first fix took NaN for safe, because a delete file of NaN alone was applied.

**Fix.** A file of equality deletes with a zero or NaN in a floating-point column makes the snapshot `not_ready`, as one with a null in a struct does. Rewriting the data files ends that. `FollowTest.anEqualityDeleteByZeroOrNaNTakesNoRowThatIcebergKeeps` has all three cases.

**Cost.** Such a file is refused also where the answer would have been right. Applying it exactly would need keys that keep the sign in the tail, in settling and in comparisons, beside indexes that must not, and Iceberg's test of bounds. Floating-point columns cannot be identifier fields, so few sources delete by them.

**Not checked:** a table that has already recorded such a delete. Nothing repairs it at the upgrade.
