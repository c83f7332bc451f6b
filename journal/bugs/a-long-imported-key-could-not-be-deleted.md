# A long imported key could not be deleted

**Found.** An outside test of clients imported a key of 70,000 bytes, and its delete got 413.

**Cause.** The limit of 64 KiB held for deletes too, but not for a first import.

**Fix.** Deletes are held only to what the limit protects: a block of 256 keys may have 16 MiB, as before. Refusing the import would not help the tables that have such keys.

**Cost.** None.

**Test.** `ImportedValuesTest.anImportedKeyThatIsTooLongToWriteCanBeDeleted`.

**Left.** A key of over 16 MiB. Workers and servers, also those of 0.3.0, open up to 16 blocks of keys at once and count none of them against their heaps. With no limit, one delete of a huge key could end every worker that settles it,
which is worse than a clear 413 for a key of that size. Refusing the import would need every binary key read, and would not help a table that has one.
