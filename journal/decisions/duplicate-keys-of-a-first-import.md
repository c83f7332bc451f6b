# Duplicate keys of a first import

**The problem.** `import --key` took two rows of one key, said nothing, and served the key as Iceberg's identifier fields. Flink trusts those, and gave two groups for one id.
The only sign came later, and only to someone who built an index on the key. A first import reads no keys because the customer's has 30 billion.

| Option | Verdict |
| --- | --- |
| Always upsert | It reads the key column a second time beside the build, and a commit holds at most 50 million keys. It would also kill live rows of an Iceberg table by its deleted ones. |
| Upsert only small imports | A wrong `--key` would drop rows in silence, and "the last file wins" means little for a folder. |
| Prove distinctness from the footers' bounds | They say nothing of the rows inside one file. |
| Start the record-key index with every import | It takes the name and the pace out of the owner's hands, and the job's own build would then read the keys twice. |
| **Check small imports, and say so of large ones** | Chosen. |

An import of up to 2 million rows, 1,024 files and 256 MiB has its keys read by the server that took the request, at 24 bytes of heap a row. The limit on bytes keeps a wide table out, whose key column
is a large share of what its take-in and builds may read. A duplicate refuses the import and names the key, both files and `--upsert`, which now works for partitioned folders too.
Two callers are not refused. A writer's first commit of `files` is turned into an upsert, as its second would be. An Iceberg table whose own identifier fields have duplicates is taken with its key in doubt, since registration has no way to drop the key.

**Which tables are in doubt.** Tables of 0.4.0 have no mark of a first import, so a mark of doubt could not work. `DistinctKeys` asks for proof instead: a note, a count of 0 on an index, or only upserted files.
The last is a pass over the files, so upkeep writes the note once a table has 4,096. The note is a property and not a field, since it must also work while the feature level is held down.

My first thought was to write the note before the commit. If that commit fails and a large import comes next, the note vouches for the wrong files. So it follows the commit, and only if file 0 has that commit's instant. A crash in between leaves doubt, which is safe.

An index counts once. So "until the count is 0" needed a second count after the rows were mended, and `index verify` now leaves the note. A table that has given up deletes stays in doubt for good.

**Left.** A snapshot from before the duplicates were mended is served with the key, since Iceberg has one list of identifier fields for each schema.

**Test.** `DuplicateKeysTest`. Its large import replaced `CommandsTest.buildingTheKeysIndexWarnsOfImportedDuplicates`, whose small one is now refused.
