# A full store held a followed table's fresh reads

**Found by** reading. Once the source had committed, a fresh read waited 10 s, and its error blamed the catalog.

**Cause.** The store refused the read's claim at once, but that reason was dropped. The read then waited for the follower, whose record a full store holds for ever.

| Option | Verdict |
| --- | --- |
| Give up once the sequencer's write has stalled for a second | A store that is only slow would fail reads that succeed a moment later. |
| Go by the store's health | It takes seconds to judge, and would fail reads of an unchanged source behind a slow catalog. |
| **Keep the refusal of the read's own claim** | Chosen. It comes only if the log lacks a commit. |

The follower still gets half a second, since the log may lie in another store.

**What stays.** A read that makes no claim, as one by time or after a change of columns, still waits its 10 s. Its error now names a store that fails.

**Test.** `UnrecordedSnapshotsTest.aFullStoreIsNamedWithinASecond…`, and `following/97` on real processes.
