# An overwritten partition was imported beside its old rows

**Found by** an outside test, `guesses/02`, and our own `journey/92` for a rename.

**Cause.** An import looked only at the files that a folder has. Spark overwrites a partition under new names, so the table took those and kept the old. A covering index then gave both rows, and only a scan said `damaged`.

**Fix.** The import is refused while a live file of that folder is missing, and so is Parquet under an unknown ending. [The decision](../decisions/paths-and-formats-are-never-guessed.md) has the options.

**Tests.** `ImportedValuesTest.anOverwrittenPartitionIsNotImportedBesideItsOldRows` and `ImportPolicyTest.refusesParquetUnderAnotherEnding`.

**Left at first** (`journey/94`). Once a compaction has copied a file, its absence is also what a purge advises, so an overwrite looks like an erasure. [Both are now refused](a-compacted-file-was-overwritten-and-imported-again.md).
