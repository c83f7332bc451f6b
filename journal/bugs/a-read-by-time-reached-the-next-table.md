# A read by time reached the next table of its name

**Found by** an outside test of recorded histories. A server was paused in a read with `at_time`, while the table was dropped, made again and loaded. It then gave rows that were written after that time.

**Cause.** The time became a bare instant of one table, and the read looked the name up again.

**Fix.** `ReadTarget` keeps a request with the table in which its instant was found, and such a read now gets `not_found`. The same gap was in `snapshot_id`, in `index verify`, and in the header `Tidemark-Snapshot`, which could name the next table's snapshot.

The Java client had a sibling, found by reading. It resumes a cut reply at the bare instant, and compared only the bytes that it had given out, with which a reloaded table may begin too. It now also compares the snapshot, and asks whether the time is still retained.

**Cost.** One more small read when a read by time is resumed.

**Tests.** `ReadTargetTest` and `FailoverTest.aReadOfThePastDoesNotGoOnInTheNextTableOfItsName`.
