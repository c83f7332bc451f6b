# A retyped key failed lookups of one row

**Found by** a tester, with `tail/01`. A source that had upserted by `id` was replaced by a table whose `id` has another type. On S3 each lookup of one row by another column was then `damaged`, for good.

**Cause.** The delete log remembers the key of its last doubts, with its types. On a distant store a lookup reads that key beside a single row, in case it is needed. It noticed the new type only if it had been asked for that column.

**Fix.** `RowKeys.canBeOffered` compares the key with the table's present columns. If they differ, the key is read only for a row that has a doubt, and such a row lies in a file of the old type. We left the remembered key alone, since forgetting it would change how stored records replay.

**Cost.** Such a row takes one more read. **Test.** `RowKeysTest`, which also has a widened `float` and a promoted `date`.
