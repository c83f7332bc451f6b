# A late copy of a request with no header undid a drop or a rejection

**Found by** the history check and outside tests (`history/06`). It stood among the known issues.

**How it showed.** A proxy stored requests and sent them later on new connections. A dropped table or index came back, a commit landed after its repeat had got `invalid`, and two copies of a drop took the next table of the name.

**The cause.** Such a copy has the bytes of a rightful request, and we obeyed both so that old scripts would run. [The earlier attempts](../decisions/challenging-drops-and-creations.md) all looked for other evidence.

**The fix** refuses both, and names the header to send (`LateCopies`).

| Request | What remembers |
| --- | --- |
| Creation or drop of a table | The name's generation in the catalog. The exceptions for a repeat within 30 s and for a table older than an hour are gone. |
| The same through `/iceberg` | The same. A creation with no cookie used to pass unless a client with cookies had made the drop. |
| Creation, drop or abort of an index | A note for each drop (`DroppedIndexes`). The table's events were the first idea, but they expire with the retention, which may be zero. The note names the creation's `Tidemark-Request`, since a copy with only that header also brought an index back. |
| A rejected commit | The ledger. Its record does not say which files were meant, and a mended path should need no header. So a second record names a digest of the request. |

By reading, a rejected commit could also land in the next table of the name. So a table that has rejected files now leaves its requests behind for a day, as one that took files does.

A refusal of a commit says that no copy will land, so it first asks the sequencer whether one is still loading.

**The cost.** A script that uses a name again must send a header. The Java client sends `Tidemark-Seen` with parts only after such a refusal, so ordinary commits cost nothing more.
A drop of an index takes one more put, a creation with no `Tidemark-Seen` one listing, and a rejected commit of files two more records and a put.

**What is left.** At feature level 3 no rejection is recorded. A late copy of a setting with no header still sets it.

**Tests.** `RepeatedRequestsTest.noCopyOfABareRequestUndoesAnythingWheneverItComes` and `ChallengesTest`. The history check no longer excuses any table or index that comes back.
Its first run called six of the new refusals groundless. They repeated commits that would have wiped a value, so the judge now takes such a refusal if it has that ground and an equal request came before it.
