# Iceberg's readers passed our missing manifests

**Found by** an outside test with stock Spark and Flink.

**How it showed.** Spark's changelog left out every commit from a misread file to the next purge. A Flink stream that started at an import of over 16,384 files skipped it and ran on.
`delete_files` and `position_deletes` of a large keyed table were empty.

**Cause.** Where a list leaves files out, it names a manifest that does not exist, so that readers fail. But each reader first picks manifests by the list's own columns. The changelog opens only those that count added files,
and ours counted an existing one. An incremental scan opens only those of its own snapshots, and the shared placeholder had id 0: the barrier before it does not help a start that is inclusive. The tables of deletes open only delete manifests.

**Fix.** `ManifestLists` makes all such lists in one place. A missing manifest counts an added file, and a table that may have deletes gets a missing delete manifest too. An append with no list of its files gets a placeholder with its own id
if it is current, and otherwise a list that does not exist. A file that cannot be handed out now fails only whole-table readers and the readers of its own commit. The lists have new names, so those of earlier releases are not reused.

A missing delete manifest in every partial list would have been simpler, but Iceberg refuses any changelog that has one.

**Cost.** With `warehouse=writers`, a load of a large table with no key puts one small list for each new current snapshot. A load of a table with no key looks through its files in memory for deletes.
A large table with no key that was imported with deletes has no changelog now, as was already so for a small one.

**Test.** `IncrementalReadTest`.

**Not fixed.** A scan whose inclusive start is its only commit is still empty if that commit upserts, as on any Iceberg table. In Iceberg 1.12 it looks only at that snapshot, and opens nothing unless it is an `append`. If it were one, the scan would
open a subset of the manifests that a full read opens, so nothing can fail the one and not the other. A barrier whose id changes with each load would stop Flink at its second look, but with no hint of the cause, and at the price of a metadata file for each load.
