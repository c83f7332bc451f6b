# The rows that a drop kept could not be read after a long tail

- **Found by** a tester who dropped tables under load. `GET T/dropped/rows` gave 503 until the rows were deleted.
- **Cause:** a read refuses a tail over `tail_heap_keys` and waits for settling, but nothing settles a dropped table.
- **Fix:** `SlicedTail` loads such a tail a quarter of that limit at a time, and collects the rows that each slice kills in a bitmap for each file. Lifting the limit would have risked the server's heap.
- **Cost:** such a read passes over the table's keys once for each slice before its first row. Its slice, a sixteenth of the heap by default, is not in `TailBudget`.
- **Test:** `KeptDropsTest.theRowsCanBeReadBackThoughTheTailIsLongerThanAServerHolds`, which failed without the fix.
