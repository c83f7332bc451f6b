# Links and named files passed the checks of paths

**Found by** [trying each entrance](../runs/trying-to-break-the-refusals.md) after [the fix](../decisions/paths-and-formats-are-never-guessed.md), before any release had it.

| Input | What happened | Cause |
| --- | --- | --- |
| `region=uk` and `region=fr` are links to plain folders. | An import or a commit of files let one region's row replace the other's. `write` refused. | Only the real path was checked for levels. A link's path counted only if it named a column. |
| A first import of `Region=uk/` and `region=fr/` | The same, with `--upsert` | That one comparison of names minded their case. |
| `import t day=1/*.parquet` after an overwrite, or such a commit over HTTP | A covering index gave the old row and the new. | Only a folder's import looked for missing files. |

**Fix.** Both paths count at every entrance, also for `add_files`, and a first import notes the levels of both. `MissingFiles` serves folders and named files alike.

| For named files | Verdict |
| --- | --- |
| Check in the command's listing | A pattern is one request for each file, so it would be a pass over the table for each. HTTP would lack it. |
| Check all the table's files | Each import would ask the store for every file. |
| List the files' folders | A listing on a disk refuses a link to a folder, and naming the files is the way round that. |
| **Check the live files in the same folders** | A new partition costs no request. In a bucket a bounded listing spares the request for each file. |

Each import now passes once over the table's list of imported files. That was not timed. A commit of files that is no import does not.

**Left.** Once a compaction has copied a file's rows, the table no longer reads it, and an overwrite is imported beside them. That looks just like deleting an original, as a purge advises, and adding a file. A named file in another folder than the missing one is taken too.

**Tests.** In `ImportedValuesTest`: `aFolderThatOnlyALinksPathHasCountsToo`, `aFirstImportKnowsALevelInAnyCase` and `anOverwrittenPartitionIsNotImportedBesideItsOldRows`, which all failed before. `test_import.py` has the link for `add_files`.
