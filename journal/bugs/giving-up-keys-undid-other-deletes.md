# Giving up the keys of rows undid later deletes

**Found by** an outside test of the repairs of damaged objects. The key set of an upserted file was given up while the file was away. When it came back, its deleted and overwritten rows were alive.

**Cause.** Settling finds a new file's rows by its key set, and took the lost one for empty.

**Fix.** The keys of a retained file are made again, or given up together with the file. Otherwise the request is refused before it gives anything up.

**Cost.** If the keys cannot be made again, the file must go too.

**Test.** `LostDeletesTest.theKeysOfRowsAreNotGivenUpWithoutTheirFile`.
