# An import of large pages ran out of memory

A tester of the fix for unreadable text found that 32 DuckDB files with pages of 100 MB no longer went into a server of 768 MiB. 0.3.0 took them.

- **Cause.** The new check of text reserved at most 16 MiB for each reader, and then held a whole page, stored and decoded. Six readers at once filled the heap.
- **Fix.** `ChunkTurn` holds a reader to its share. One that outgrows it gives up its turn and reads the pages a block at a time (`LongPage.visitAll`). If the codec or encoding rules that out, it waits for a share that holds the page.
- **Dropped.** We first skipped the check of a page that the heap cannot hold. That would have let unreadable text in again.
- **Cost.** The start of such a chunk is read twice, and large pages of gzip, LZ4 or Brotli take turns.
- **Left.** A page that cannot be read in blocks and needs over a third of the heap is refused as too large. 0.3.0 imported it, and then could not scan it.
- **Test.** `UnreadableValuesTest.aLargePageIsCheckedToItsEndAndInBlocksIfItsCodecAllows`.
