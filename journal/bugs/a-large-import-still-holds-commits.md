# A large import still holds commits

**Found by** a review of [the earlier work](../decisions/large-imports-beside-writers.md) on it. It was [fixed later](../decisions/a-take-in-by-steps.md).

**Cause.** An import is one record, and its files' ids depend on every commit before it, so they enter the state's trees under the lock.

**Tried.** Building those trees anew in one pass, in place of one insertion for each file. These are single cold runs of `apply` alone, on a shared machine:

| Files | Indexes | As it is | In one pass |
| ---: | ---: | ---: | ---: |
| 240,000 | 0 | 262 ms | 305 ms |
| 240,000 | 2 | 610 ms | 433 ms |
| 1,000,000 | 2 | 2,005 ms | 1,134 ms |

The wait still grows with the files and passes a second, so I left it out. A cure needs several records and a last one that publishes them, which takeovers, cleanup and every reader must know. I did not build that.

**Cost.** None, since nothing changed.

**Test.** `ManyFilesTest`.
