# Repair failed on a table that Iceberg cannot describe

**Found by** a tester of the fix that lets `repair` mend Iceberg's delete files, which caused it. No release had it.

**How it showed.** On a table with a struct `a` and a column `a.b`, every `repair` did its work and then reported an error.

**Cause.** It opened the table's Iceberg view, which refuses such columns.

**Fix.** A table with no view has no delete files to mend.

**Cost.** None.

**Test.** `ImportedValuesTest.aTableThatIcebergCannotDescribeCanBeRepaired`.
