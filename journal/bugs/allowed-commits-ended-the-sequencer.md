# Allowed commits ended the sequencer

**Found by** testers, with six scripts, on servers of 512 and 768 MiB.

**Cause.** A commit claimed its memory late or not at all. It now has one `CommitMemory` from before its parts are loaded, which [grows in turn](../decisions/one-owner-for-memory.md).

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `guards/07` | Twenty updates of 100,000 rows ended the server, and none committed. | Each had 48 MiB that nobody added up. | They queue in `MERGED_WRITES`. A commit of many keys may take a minute more. |
| `ledger/09` | Six larger ones never committed. | Each ran the collector for every row, and repeats piled up. | The same. A repeat stops once another copy has committed. |
| `guards/01`, `ledger/06` | One update of rows of 50 KB ended the server. | A batch was sized by the mean stored row, and the scan of keys held 16 fetches of 1,024 rows. | A batch that passes a thirty-second of the heap is dropped, and half as many keys as fitted are tried. The scan halves a fetch likewise. |
| `ledger/08` | Twelve commits of 2 million rows with `latest_by` ended the server. | Digests and ranks were loaded before the turn. | The commit claims by its sidecars' size first, and by their rows as each is read. |
| `ledger/01` | The fifth import in turn ran out of memory. | Each table's chain of ranks kept its last link's arrays. | A commit's effect lies on the step to its link, which only an earlier link holds. |

**Tests.** `HeapQueueTest` and `GrowingWorkTest`. The scripts, apart from `ledger/09`, were seen to fail before the change, and these tests were not. Only their scripts cover `ledger/01` and `08`.

**Cost.** A batch that overflows has read its keys for nothing. If the sequencer hangs without being replaced, a commit of many keys gets its 503 after 75 s, where it took 15 s.
