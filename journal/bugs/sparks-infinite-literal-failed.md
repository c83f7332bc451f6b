# Spark's infinite literal failed

An outside test of query engines ran `x < double('inf')`, which failed on every table.

**Cause.** Iceberg Java sends infinity as text, and cannot parse that text in the plan's reply.

**Fix.** The condition is said again with the column's greatest finite value and tests for NaN (`InfiniteLiterals`). A number such as `1e999` would not do, since Java turns a double beyond a float column's range into a constant truth.

**Cost.** None.

**Test.** `ManifestReadersTest.anInfiniteLiteralFindsWhatIcebergsOrderGives`.
