# An overwritten partition was imported beside its old rows

**Found by** an outside test, `guesses/02`, and our own `journey/92` for a rename.

**Cause.** An import looked only at the files that a folder has. Spark overwrites a partition under new names, so the table took those and kept the old. A covering index then gave both rows, and only a scan said `damaged`.

**Fix.** The import is refused while a live file of that folder is missing, and so is Parquet under an unknown ending. [The decision](../decisions/paths-and-formats-are-never-guessed.md) has the options.

**Tests.** `ImportedValuesTest.anOverwrittenPartitionIsNotImportedBesideItsOldRows` and `ImportPolicyTest.refusesParquetUnderAnotherEnding`.

**Left** (`journey/94`). Once a compaction has copied a file, its absence is also what a purge advises, so an overwrite looks like an erasure. The right answer is again to refuse both, and to take the owner's word. We read the code for that and have not built it, since the list of released files cannot give the evidence as it stands.
It veils the folders of a path once the file is gone, and it does not mark the files that a repair gave up, whose absence is explained. An import would need both, and an acknowledgement that lasts, or a daily job would have to pass an option for ever.
