# A deletion begins again and takes later rows

An outside test that checked a record of clients' requests found it twice.

- `record/04`: a store was away for 25 s. One request deleted a row that was committed while it ran.
- `record/03`: a deletion failed as `damaged` or `invalid`, the cause was mended, and a late copy deleted a row that was written after the client had heard of the failure.

**Cause.** A deletion's start was kept only in its pin, and a failure ended the pin and left no trace. After five tries the error was `unavailable`, which servers and clients repeat. The end of the pin was not awaited either, so by reading, a successor could finish a deletion whose client had heard `damaged`.

**Fix.** The failure is recorded under the request's id, and then the pin ends, both before anyone hears of it. A copy is `refused` unless its client had seen the failure before its first attempt. A deletion that meets `unavailable` keeps its pin for two minutes after its last progress, and is then `refused`, which nothing repeats.
An invalid request is recorded under a digest of its fields, so a corrected one may keep its id. A `Tidemark-Seen` from before a new column or index gets `unavailable`.

A test of this fix then showed that the ledger forgets a rejection after `request_seconds`, and the repeat got through. From level 5 a failure is one record, `DeletionFailed`, which also leaves a receipt that is kept for good, and a `Tidemark-Seen` from before that time is `expired`.

| Option | Why it lost |
| --- | --- |
| Never give up | The pin holds cleanup, which a full store needs. |
| Begin again with the old start | Compaction may have mixed older and newer rows by then. |
| Make a deletion an `Alteration` | It would block drops and aborts for hours. |

At level 4 a failed id cannot be tried again, and an invalid request is not recorded, so there only the header stops its late copy.

**Cost.** An invalid request takes one record. A stuck deletion holds compaction and cleanup for two minutes in one stretch.

**Tests.** `DeletionTest.anOutageNeverMovesItsStart`, and the two tests of late copies in `DeletesTest`. The simulation now demands that no deletion begins twice, and the mutation `deletion-failed` removes the record. Its model had taken the start from the last pin, which is why it never noticed.
