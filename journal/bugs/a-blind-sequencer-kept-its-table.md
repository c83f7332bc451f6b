# A sequencer that could not reach the catalog kept its table

**Seen** on real processes under faults. Only the sequencer's way to the catalog was cut. Its follower recorded the problem, and from then on every server's fresh reads of that table got 503, though the others could reach the catalog. No answer was wrong.

**Cause.** A server stood down only for a store that failed it. Nothing moved a table for the sake of its source.

| Option | Verdict |
| --- | --- |
| Let other servers go on laying snapshots over the log | The log would never get them. Reads would end at the first step that is not plain, or when memory is full, and the blind server would refuse all along. |
| Another server looks, and sends the sequencer what it found | A look is the format's whole metadata, with credentials, and has no wire form. |
| Stand the whole server down, as for a store | Its own tables and those of other catalogs would move for nothing. Two servers that each lack one catalog would both stand down. |
| **Hand that one table over** | Chosen. |

**Fix.** When a look of the follower fails, or takes 2 s, it asks up to three other servers to look (`WayToSource`). If one succeeds within a second, the follower tries once more. If that fails too, the other looks again and fences the term (`SourceHandOver`).
So each has had two turns, and a catalog that comes back for all, or is slow for all, moves nothing. This happens before the problem is recorded, so waiting reads are repeated at the new sequencer and none is refused. A hanging catalog costs them about 5 s, once.
While the catalog is away for all, a table that is awake asks at most every 5 s. Below feature level 6 nothing is handed over.

**What stays.** A read of a resting table makes its own look, and gets 503 from a server that is cut off. Asking another would wake every table that is read during an outage. Clients go on to the next server.

**Test.** `BlindSequencerTest`. Before the fix its first case failed in all four variants.
