# One row's value let another row wipe

**Found by** an outside test. Under `missing_columns=refuse`, PyIceberg appended a partial row of a live key together with a whole row of another, and the first lost its postcode.

**The cause.** A field counted as left out only if the footer showed no value in the whole file. That was meant to let nulls through that were meant, and so the verdict on a row depended on its neighbours.

**The fix.** Such an append is now refused for its live key. For a [declared upsert](../decisions/declared-upserts.md) into a table that refuses missing columns, every null counts as left out, row by row and at any depth (`Fillers`).
The server also sends that list of fields, so a sequencer of 0.5.0 judges the same way. A row whose key has an equality delete in its commit replaces nothing, so Flink can still write nulls.

**The cost.** The sequencer reads the optional columns of such an upsert, and an Iceberg client with no equality deletes cannot make a value null in such a table.

**The test** is `AppendedKeysTest.anOwnerWhoRefusesMissingColumnsHasEachNullDoubted`.
