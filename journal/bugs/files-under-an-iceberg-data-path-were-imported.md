# Files under an Iceberg table's data path were imported as they lay

**Found by** a tester of [the guard of named files](a-named-file-that-its-table-had-removed-was-imported.md), and repeated with stock Spark.

**How it showed.** Spark updated a row of a table with `write.data.path`. An import of that folder had the old row and the new one. Rows of a deleted partition came back too.

**Cause.** The guard looks for `metadata/` above the files, and this table's lies elsewhere. Nothing in such a folder leads to it.

**Fix.** The files themselves are the sign. `LoggedFiles` refuses one that has field ids and a name as Iceberg's libraries give it, unless the metadata of a table with one snapshot lies above it. That also covers `write.metadata.path`, and metadata outside the allowed places. The message says to import the metadata file.

| Option that lost | Why |
| --- | --- |
| Refuse only a folder with the files of several writes | A `DELETE` of whole files leaves no trace among them. Spark showed that after one write. |
| Go by the footer's `iceberg.schema` | Only Java writes it, and a file that someone copied out and renamed has it too. |

**Cost.** Such files are refused even if all are live, or if they are copies that kept their names. Their metadata file or `tidemark write` takes them. An import of files with such names lists `metadata/` once more.
Trino's names, which begin with a query's id, were added later. Files that another writer names in its own way are still taken: a bare UUID is too common a name to refuse.

**Test.** `ImportedValuesTest.aFileThatIcebergWroteAwayFromItsMetadataIsNotImported`.
