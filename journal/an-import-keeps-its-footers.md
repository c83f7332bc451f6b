# An import keeps its footers

**The problem.** An import was [recorded in steps](a-take-in-by-steps.md), but a crash lost all the footers that it had read, and the command showed nothing.
The footers give the columns, so they are read before there is a table, a log or a pin.

| Where the steps could live | Verdict |
| --- | --- |
| The log of a table made beforehand | Its columns would change afterwards, and a repeat would have to adopt another request's table. |
| One object for each task, written by its worker | A seventh round trip in turn for a task of six, and 1,875 objects for the customer (arithmetic) |
| **One object for 2,048 files, written by the server as results come** | Built, as `FooterSteps`. Only the last write is waited for. There are 118, and their names give any server the progress. |

**A stored footer may be stale.** The usual reason for a repeat is that the user has replaced a bad file. A look at each file would cost on S3 what its footer does, so a step is held to one listing of its range of names.
What that does not confirm is read again. A step has no paths, since those may hold values that erasure would then have to find.

Each try to create a table has another id, so a repeat copies the earlier [packs of footers](footers-are-read-once.md). Otherwise its builds would read them all again.

**Tests.** `FooterStepsTest`. The simulation's imports are too small for steps, so the rule about stale footers has no mutation.
