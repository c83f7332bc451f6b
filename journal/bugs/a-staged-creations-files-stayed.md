# A staged creation's files stayed for ever

**Found by** an outside test of erasure (operator/22).

**How it showed.** The files of a `CREATE TABLE AS` that never committed were there after 40 days, and no command named them.

**Cause.** Only a table's own cleanup listed its folder in `incoming/`.

**Fix.** Staging leaves an entry, and servers count its age up in its name. After a day the id gets the log of a dropped table, which shuts a late commit out, and its files are deleted. Folders from earlier releases are found by a listing. The report of a table names the staged folders of its name.

A creation whose server died between its first commit and its name has a log: see [its own entry](a-creation-that-never-got-its-name.md).

**Cost.** One put for each staged creation. Each server lists the entries every five minutes, and all of `incoming/` a minute after its start and then daily.

**Test.** `StagedTablesTest`.
