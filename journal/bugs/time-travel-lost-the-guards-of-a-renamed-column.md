# Time travel lost the guards of a renamed column

**Found by** an outside test with stock Spark on a followed table.

**How it showed.** After the source had renamed a column, `VERSION AS OF` an earlier snapshot missed rows for `-0.0`, NaN and UUIDs, and failed on a comparison with infinity.

**Cause.** A plan's filter is rewritten for columns of those types, and their names were looked up only in today's schema.

**Fix.** `ClientSchemas` looks in each schema that the client may be using. It also takes a column that was widened since for the float that the snapshot holds, since infinity is spelled with its type's greatest number.

**Cost.** Java skips no row groups by a name that has meant such a column in one of those schemas.

**Test.** `FollowTest.timeTravelKeepsTheGuardsOfAFloatThatWasRenamedOrWidenedSince`.
