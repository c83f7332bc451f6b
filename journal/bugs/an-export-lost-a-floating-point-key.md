# An export lost a floating-point key

A tester exported and imported 13 awkward tables. One that was keyed by a `double` came back with no key and no word of that, so later upserts would have added rows. The key `k, id` came back as `id, k`.

**Cause.** The key travelled only as Iceberg's identifier fields, which have no order and cannot be floating-point.

**Fix.** An export keeps the property `tidemark.key`, and an import takes it, unless the table's identifier fields have been changed to other columns since.

**Test.** `ExportedTablesTest.anExportCarriesAKeyThatIdentifierFieldsCannot`.
