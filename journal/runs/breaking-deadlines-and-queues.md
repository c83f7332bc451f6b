# Breaking deadlines and queues

A tester who wrote none of it read the changes to requests' deadlines, repeats, messages, exhausted workers, queues of rounds and idle sources, and ran real nodes against them. They had three busy cores, so the times say little. No loss and no wrong answer was seen.

## Found and fixed

- [Iceberg loads of a wide table filled a server](../bugs/iceberg-loads-of-a-wide-table-filled-a-server.md).
- [A throttled import ended after a minute](../bugs/a-throttled-import-ended-after-a-minute.md).
- [An ended wait for memory looked like damage](../bugs/an-ended-wait-for-memory-looked-like-damage.md).

## What held

| Tried | Result |
| --- | --- |
| Two servers on a slow bucket, for 100 s. Eight clients close or half close lookups, scans, verifies and Iceberg loads at random moments, while four stay and check every answer. Commits of files and imports are left, and then repeated. | Of about 1,600 reads that were left, those that half closed got a right answer, 503 or a visibly cut reply. Those who stayed got no error. Each commit and import was applied once, and a commit's repeats had one instant. Reads of a followed table were fresh. |
| The same with a server and a worker of 0.6.0 beside the new code | No fault |
| 24 followed tables, most of them at rest, whose Hadoop sources commit, also while the server is killed or stopped | Fresh reads were right, and tables that nobody read had caught up. |
| Seven workers killed in turn under two builds, beside notes of other exhausted workers | Both indexes became ready, and were exact. |
| Four counts that share a throttled bucket for 112 s | Right |
| On 512 MiB, with 10,000 columns: 32 estimates and 200 lookups of an index that includes 2,000, 200 descriptions, 100 whole rows, 64 uploads and 128 creations at once | Only 200 and 503, from nodes that lived |
| The 19 scripts of memory and overload, without `--control` | All passed. On the busiest cores `guards/07` made 17 of its 20 commits, and `guards/01` got 503. Run again, all committed. |

## Seen, and left

- Three sources with 19 MiB of schemas each did not end a server of 512 MiB, but with six readers at once many fresh reads got 503. By reading, such metadata weighs more than its whole account, and so is parsed again for each read.
- A reply that is cut because its caller has left logs a warning.
- Not tried: Iceberg appends and backups whose callers leave, a commit that is withdrawn from the queue for memory, resting sources behind a REST catalog, and messages near their limit.

## As second reader

- `NumberedStallsTest`: the seed, stalls and assertions are the same. Half a second on the reader's clock keeps it short of the second after which it must ask the witness, which is the case that the test is about. It is as strict about hidden commits.
- `IdleTablesTest`, `HttpServerTest` and `LateCopiesTest` lost no assertion. The scripts that were marked as fixed changed in nothing else.
- `known-bugs/builds/90` accepts an index that is ready or has failed for memory, and fails if it goes on ending workers. That is the rule.
- Of the promises in limits.md, the deaths that may fail a task are now only reported exits for lack of memory, and kills failed none. Reads wait 45 s for settling and then search the store, so their answers are the same. The minute of waiting was stricter than meant, which is the second bug above.
