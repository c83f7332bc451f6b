# The older of two INT96 times won

**Found by** a tester, with `field/03`. Two events of one key lay in one microsecond of an INT96 `latest_by` column. They were cut before they were ranked, so they tied, and the older won.

**Cause.** The rule that some times must not be cut had three copies. Imports applied it to the key, uploads to all required columns, and Iceberg's equality deletes to nothing. None knew of `latest_by`.

**Fix.** `Schema.decidingIds` names the key and `latest_by`, and every route goes by it.

**Cost.** An import reads an INT96 `latest_by` column once more. An upload now cuts the nanoseconds of a required column that decides nothing, as an import and an update always did.

**Test.** `DecidingTimesTest`.
