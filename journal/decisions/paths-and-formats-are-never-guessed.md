# Paths and formats are never guessed

## The problem

Four known issues and two outside tests had one cause. We had tried to tell a harmless request from a harmful one that looks the same, and had given up on the cases where nothing tells them apart.

| Request | Could mean | Or | What was lost |
| --- | --- | --- | --- |
| A file under `x=2/` goes into a keyed table with no column `x` | The next run of a job | Another region | Rows of one key replaced each other |
| A folder has a new file, and lacks one that the table reads | A deletion and an addition | An overwrite or a rename | An index gave the old rows beside the new |
| A Parquet file ends in `.tmp.1234` | Its final name | A name before a rename | Its rows came twice |
| `--values-from people.txt` | A list | A CSV, or JSON | A lookup or a deletion missed rows |

## The choice

Each is now refused, with a message that names the one thing to do. The alternatives were more detectors.

- **Levels.** `SiblingKeys` compared the keys of one write's files, at 8 bytes a row, and could not see two writes. A note of each level's first value would catch those, but the first write would still drop its value in silence, and parts carry no path. Now a keyed table needs a column or `--ignore-folders`, at every entrance that sees a path: imports, commits of files, `write`, `delete` and Iceberg's `add_files`.
  One exception stays, since refusing it would gain nothing: the very folders that lay above a table's first import. One value cannot tell two rows apart.
- **Missing files.** A folder's import goes through the table's live files once, as it already did for rewritten ones, and asks the store only for those that the listing lacks. At first a file that was named by itself was not checked, to spare that pass. But a shell's pattern names files so, and [left old rows beside new ones](../bugs/links-and-named-files-passed-the-checks-of-paths.md). Now every import makes the pass, and other commits of files do not.
- **Names.** A list of temporary endings is never complete, so the list is now of final ones. We first allowed only `.parquet` or none, and then added pandas' `.parquet.gzip` and Hive's `.c000`, which whole lakes use. A file with another ending is refused and not skipped, since it may hold rows.
- **Values.** `.txt` was the common name of a list, and now needs `--values-format lines`. A list and a CSV of one column differ only in their first line, so no reading of the content is safe. Three detectors went: for JSON's start, for guarded cells and for Tidemark's own line ending.
- **Documents.** A scan's JSON is known by its first fields, now with any white space. Anything else that has `instant`, `columns` and `rows` makes no table.

Jobs that write under `run=N/` pay one command, once.
