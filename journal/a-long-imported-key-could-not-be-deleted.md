# A long imported key could not be deleted

**Found.** An outside test of clients imported a key of 70,000 bytes, and its delete got 413.

**Cause.** The limit of 64 KiB held for deletes too, but not for a first import.

**Fix.** Deletes are held only to what the limit protects: a block of 256 keys may have 16 MiB, as before. Refusing the import would not help the tables that have such keys.

**Cost.** None.

**Test.** `ImportedValuesTest.anImportedKeyThatIsTooLongToWriteCanBeDeleted`.

**Left.** A key of over 16 MiB.
