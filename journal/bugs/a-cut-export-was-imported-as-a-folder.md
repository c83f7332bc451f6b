# A cut export was imported as a plain folder

**Found by** reading. An export writes its metadata last, so one that was cut short is no Iceberg table. But its `data/` was then a sound folder of Parquet files, and an import took it with only some of the rows.

| Option | Verdict |
| --- | --- |
| A mark in `metadata/` | An import that is allowed only `data/` does not look there, and a copy of `data/` loses it. |
| Hidden names that are renamed at the end | A bucket has no rename, and a cut can fall among the renames. |
| **A file in `data/` that is named like Parquet and is none** | Chosen. A shell's pattern takes it too, and readers that know nothing of it cannot read it. |

**Fix.** An export of several files first writes `data/unfinished-export.parquet`, and deletes it after the last copy. An import of the folder names that cause before any other. At first it came second, and a killed write's hidden file got the advice to rename it.

**Cost.** One put and one delete, and so the right to delete in the target. An export that 0.6.0 left unfinished has no such file.

**Test.** `ExportedTablesTest.anExportThatWasCutShort…`.
