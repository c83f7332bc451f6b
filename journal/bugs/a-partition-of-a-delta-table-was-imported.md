# A partition of a Delta table was imported with its removed files

**Found.** A tester of query engines read this in the code, and a test confirmed it.

**Cause.** The guard looked for `_delta_log/` only inside the imported folder, and knew nothing of Iceberg's data folders.

**Fix.** `TableLogs` also looks above `name=value` folders and `data/`, within the allowed places, and knows Hudi's marker in each partition. An Iceberg table with one snapshot passes, since an
export's `data/` is rightly plain Parquet. Looking in every ancestor was dropped: it would refuse an unrelated folder beside a log.

**Cost.** Up to four short listings for each level of such a folder. The data folder of an Iceberg table that only ever appended is now refused too.

**Test.** `ImportPolicyTest.refusesAPartOfATableWhoseLogDecidesWhatIsLive`.

**Left.** Files that are named one by one were taken, [until later](a-named-file-that-its-table-had-removed-was-imported.md). A log outside the allowed places is not seen.
