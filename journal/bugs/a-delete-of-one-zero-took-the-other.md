# An equality delete of one zero took the rows of the other

**Found by** random histories of an Iceberg source with `float` and `double` keys, each compared with Iceberg Java's own read. Release 0.5.0 loses the same zero, so it did not come with the tail.

**How it showed.** A source had rows with `0.0` and `-0.0`, and an equality delete of `-0.0`. Iceberg Java kept the first row. Scans, lookups and plans of the followed table had neither, and nothing failed.
Once the zeros were left out, the histories lost two rows with NaN in the same way.

**Cause.** Deleted keys are encoded as an index's keys are, in which the two zeros are one value. Iceberg's readers tell them apart.
NaN equals itself on both sides. But bounds leave it out, and Iceberg Java passes over a delete file whose bounds miss a data file's. So there a row's life depends on its neighbours. Our first fix took NaN for safe, because a delete file of NaN alone was applied.

**Fix.** A file of equality deletes with a zero or NaN in a floating-point column makes the snapshot `not_ready`, as one with a null in a struct does. Rewriting the data files ends that. `FollowTest.anEqualityDeleteByZeroOrNaNTakesNoRowThatIcebergKeeps` has all three cases.

**Cost.** Such a file is refused also where the answer would have been right. Applying it exactly would need keys that keep the sign in the tail, in settling and in comparisons, beside indexes that must not, and Iceberg's test of bounds. Floating-point columns cannot be identifier fields, so few sources delete by them.

## Tables that 0.5.0 has followed

The first fix left these lacking their rows. A table is wrong at a snapshot exactly if that snapshot has such a delete file and a data file that it applies to, so the source can tell.

| Option | Verdict |
| --- | --- |
| Take all deletes in anew at the upgrade | It reads every key of every table with a `double`, and then meets the same refusal. Nothing exists that could apply the delete rightly. |
| Put all earlier snapshots in doubt | Each would get a whole comparison, and be `unavailable` until then. That is up to an hour without page tokens, for a fault that few tables have. |
| **Look for the delete file** | Chosen. It reads a snapshot's list and its new delete manifests, and opens only delete files with a floating-point column. |

Below level 6 an old sequencer or worker may still apply one, so each server checks a snapshot when it first reads it (`UnclearDeletes`). That costs one more look at the catalog, and nothing more for a source that never had a floating-point column. Tables with no dead row are spared even that.
The latest snapshot is then `not_ready`, with the same advice as on a new table, and an earlier one is `expired`. The migration expires those, and holds the table at level 5 while its latest fails, so no new mark is stored.

**Cost.** An earlier snapshot that the source has expired cannot be checked, so it expires too if the source has had a floating-point column and the table has dead rows.

**Test.** `FollowUpgradeTest.rowsThatADeleteByZeroOrNaNTookAreNeverMissingFromAnAnswer` has a reader that applies them as 0.5.0 did.
