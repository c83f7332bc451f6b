# One slow reader of a scan got other clients' lookups refused

- **Found by** a tester who checked a record of requests. Beside one client that read a scan of 60 MB pages at 20 KB/s, 13 of 23 key lookups got 503. Release 0.3.0 answered all.
- **Cause:** `ReadBudget` is apart from the HTTP pools, which alone acted on stalled clients. A read gave its pages back only when it was itself refused.
- **Fix:** a read that is refused even when frugal asks the holders to make way. Between two rows, an eager read gives back all it has at once, and a frugal one if no row is taken from it for 100 ms. It later goes on after its last row. Cutting the client off was the first idea, but would not have helped against a reader just above 256 KiB/s.
- **A first version** gave back the whole count, and 40 scans of one row of 12 MB then ended the server in `CountedMemoryTest`: a row that is being sent is still in memory. Four times its size now stays counted, and a stalled client is cut off if that is over 8 MiB.
- **Cost:** an uncontended lock for each row. A read that made way decodes its page again, and reads nothing ahead from then on.
- **Test:** `ResumingRowsTest`, which failed without the fix. The tester's script now gets 72 of 72.
