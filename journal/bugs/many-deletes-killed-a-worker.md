# Many deletes killed a worker

An outside test of the core found two cases. Each ended a worker that had the documented heap, and again after every restart.

| What showed | Cause | Fix |
| --- | --- | --- |
| Deleting most of one file's 24 million rows ended the worker that folded it, and the server that scanned it. | `Liveness.vectors` loaded all the logged deletes of its files at once, at over 200 bytes for each one in doubt. | The log's block directories cut the addresses into stretches of about 524,288 deletes. Each stretch's doubts are decided from the keys of its own rows before the next is read. |
| Deleting a key that 60 million rows share ended the worker that settled it. | `IndexSearch` held the hits of 256 steps before it logged any. | A step hands its hits to the log's writer whenever it has 4,096. |

Cutting by rows would have been simpler, but a plan of a huge table with few deletes would then have made thousands of passes over the log.

**Cost.** None below 524,288 logged deletes. Above that, a row group that spans several stretches is read for each, and a plan keeps no digests
for a file that has over 262,144 rows in doubt.

**Tests.** `ManyDeletesTest` and `DeleteLogTest`.

**Left.** A deletion vector was still one array, [until it was packed](a-files-deletes-took-36-bytes-each.md).
