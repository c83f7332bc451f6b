# What many seeds found

CI runs 3,000 seeds, and about one in 4,000 failed. Of 42,500 on 4b2bcc40, eleven did. We fixed three causes.

- **7902, 34052 and 37294.** With the store away, a lookup of a known instant goes on from the state that its server has. That state had the rows, but called an index building that was ready. Such a refusal now needs a fresh state, and so becomes `unavailable`.
- **6692.** A followed table was dropped during its verification, which then reported its own scratch object as missing. It is now `not_found`.
- **7917.** A build missed a file that the source had removed, and asked for a new take-in. That wish could be used up by an attempt that failed, or by a look from before it. The file then seemed live and lost, and the build failed. The wish now stands while its caller waits. The fix changes the seed's schedule, so its passing shows little.

## What failed after that

Of 51,000 seeds on a4fb7aa0, 6 failed. The run was stopped short of 100,000.

| Seed | Complaint |
| --- | --- |
| 25640 | `repairer: MissingObjectException: Cannot read tables/ID/work/f72b_22-ID.deaths: it is missing` |
| 29094 | `director: DamagedObjectException: Cannot read s3://lake/importer-0.parquet: it has changed, by a planned fault` |
| 32425 | `tables/ID/plans/rows-51-1800000005455-of5061419397629823156-ID.parquet has rows of an expired instant, and cleanup left it` |
| 37579 | `Slot 23 follows one that has only a copy` |
| 39946 | `director: TidemarkException: Instant 109 has expired: the oldest of table 'events' is 110` |
| 40177 | `Slot 24 follows one that has only a copy` |

We read the traces of five. In 37579 a slot's put was lost, and its copy was checkpointed and trimmed before the next slot. That looks harmless, and the oracle too strict.
In 32425 a cleanup succeeded while a data store refused requests, and left an expired plan's rows. In 25640, 29094 and 39946 the simulation's own actors seem to have raced cleanup or a planned fault. That was wrong of 25640. [Each has since been traced](seeds-that-failed-by-chance.md).

## The other checks of 0.5.0

| Check | Code | Result |
| --- | --- | --- |
| Failover on a folder | 4b2bcc40 | Passed. 23 faults paused commits for at most 1.9 s, and lookups for 0.23 s. |
| `history-check/all`: an upgrade on a folder, a lost store, and no store | a4fb7aa0 | Passed |
| The same with stores away, seed 988499 | a4fb7aa0 | **Failed.** One of 34,569 calls, an Iceberg plan of a followed table, got 500 with "Expected sorted snapshot log entries". The run had wrong clocks. Every other promise was kept. |
| The same with an upgrade on S3, seed 467299 | a4fb7aa0 | **No verdict.** Spark's shell printed a line that was not JSON, probably a warning of its JVM, and that ended the record. |

## Seed 7011047: the model counted a row that was never stored

One of 30,000 seeds failed on 87128ad1f, with three extra rows in a scan. An empty table's first commit updated a key and then deleted it. An import with duplicate keys followed, and the table kept them, as a first import does. The model expected them to replace each other.

The model was wrong. It ended a table's first import with any row that passed through a write. But the sequencer merges a commit's updates before it stores anything, so that commit stored only deletes, and no instant had a row. The product asks one question everywhere, whether the table has ever had a data file (`Committed.neverWritten`). The refusal of a small first import's duplicates and `unchecked_keys` follow from the same answer, so a user is told of these duplicates as of any others.

We could have made the product store the dead row, to agree with the model. That writes a file for nothing, and gains no promise. So the model now counts whole rows and files as before, and an update only if a row is left. It still expects one exact answer. The manual had not said what makes an import the first, and now does. The seed is in `SeedsTest`.

A tester who had not written the change found the model as strict, and tried the case on a real node. After an update and its delete, an import with duplicates was refused just as on an untouched table. After a whole row and its delete, it upserted.
