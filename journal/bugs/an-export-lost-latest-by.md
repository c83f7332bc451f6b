# An export lost `latest_by`

**Found by** a tester, with `suspects/15`. A table that was exported and imported again kept its key, and a late event then replaced the newer row.

**Cause.** An export dropped every property that begins with `tidemark.`, and an import took none. The key survived only as Iceberg's identifier fields.

**Fix.** `ForeignTable.isRuleOfItsRows` names the properties that both keep. The units of durations were lost in the same way, so that milliseconds could join nanoseconds after the import. They are kept too. An import's own `--latest-by` comes first.

**Cost.** An export with `--in-place` has delete files if its imported files have dead rows, and a table with `latest_by` takes none. Its import is now refused, with the advice to export again. Markers are not exported.

**Tests.** `LateEventsTest.anExportCarriesTheColumnToItsImport` and `DecidingTimesTest.anImportedExportKeepsItsUnit`.
