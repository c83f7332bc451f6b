# A long imported key could not be deleted

**Found.** An outside test of clients imported a key of 70,000 bytes, and its delete got 413.

**Cause.** The limit of 64 KiB held for deletes too, but not for a first import.

**Fix.** Deletes are held only to what the limit protects: a block of 256 keys may have 16 MiB, as before. Refusing the import would not help the tables that have such keys.

**Cost.** None.

**Test.** `ImportedValuesTest.anImportedKeyThatIsTooLongToWriteCanBeDeleted`.

**Left.** A key of over 16 MiB. Workers and servers, also those of 0.3.0, open up to 16 blocks of keys at once and count none of them against their heaps. With no limit, one delete of a huge key could end every worker that settles it,
which is worse than a clear 413 for a key of that size. Refusing the import would need every binary key read, and would not help a table that has one.

## Keys of over 16 MiB

`operator/50` showed that remainder. The wrong guess above was that a delete must store its key. Erasure already keeps the hash and a 128-bit digest in place of each key, and readers and settling take such sets.

So a part of deletes whose keys would overfill a block now stores digests. They have a section of their own in the sidecar, so an older server refuses the part and cannot take digests for keys.
It commits only at feature level 5, since the cleanup of level 4 would digest an upload's digests again, and the row would come back. One part still holds at most 256 MiB of keys.

It costs other parts nothing. The test above now also deletes a key of 17 MiB among 301 short ones.
