# Polars failed on a shared delete file

An outside test of readers found that Polars panics after an upsert that touches several files.

**Cause.** A plan gave several data files one position delete file. That is valid, but Polars takes one data file for each.

**Fix.** Only plans for Iceberg Java share delete files. Other clients' first plan costs a write for each file with dead rows.

**Test.** The finder's script, with Polars itself. The project has no test of its own for this yet.
