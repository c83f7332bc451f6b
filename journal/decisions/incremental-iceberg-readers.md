# Incremental Iceberg readers get their rows or an error

## The problem

A Flink source got 210 of 510 rows and kept running. Past 256 files a snapshot had a list with one missing manifest, which was
meant to make every reader fail. But an incremental scan opens only manifests that carry the id of a snapshot in its range, and
that one carried 1. The tests had one incremental scan, on a table of three files. The simulation has no Iceberg clients.

Reading Iceberg's and Flink's planners for other silent paths gave three more:

| Path | What was lost |
| --- | --- |
| The scan passes over every snapshot that is not an `append`. | Every commit to a keyed table. Calling those `overwrite` had been thought the safe choice. |
| With no start, it begins at the oldest listed snapshot. Spark's streams do so by default, and so does a Flink source that began on an empty table. | All before the last 100 commits, or before the retention. |
| The lists for misread and for changed files had the same wrong id. | That commit. |

## Options for the rows

The server cannot tell a streaming reader from a writer: both are Iceberg Java, and both call `refresh()`.

| Option | Verdict |
| --- | --- |
| Give the missing manifest the snapshot's id | An error every time. It needs a list for each snapshot anyway. |
| Whole manifests for every listed snapshot | This is why a reader 8 commits behind failed at 603 files: only 6 snapshots fitted the budget. |
| One manifest for many snapshots, with an id in each entry | Fewer puts, but `addedDataFiles` does not filter entries by id, so it would return other commits' files. Not built. |
| **A list with the snapshot's own files, and a missing manifest for the rest** | Two small puts for a commit, made by the first load that lists it. A full reader still fails. |

100 commits are 15 s of the usual ingest, and Flink's source looks once a minute, so by default it would always have failed. Java
sends `?snapshots=` when it opens a table and not when it refreshes one. So a refresh lists two minutes, and a query's load does not.
Writers pay for that. `interop/bench appends --commits 1200 --rows-per-commit 500 --seed 71`, all three at once on a busy machine,
where the p99s of 1.3 to 2.5 s were the machine's:

| Table with no key | Commit p50 | Iceberg objects on the store |
| --- | --- | --- |
| Before (`64c9290`) | 62 ms | 1,010 (15 MB) |
| Now | 89 ms | 3,299 (38 MB) |
| Now, `warehouse=writers` | 67 ms | 1,005 (20 MB) |

## Options for the errors

| Option | Verdict |
| --- | --- |
| Call upserts `append` | A reader would get new versions, and never hear of deletes or superseded rows. |
| A manifest that only incremental scans open | There is none: a full scan opens all that they do. |
| Cut the parents | Fails with a message that names no cause, and a writer that restores needs the chain. |
| One barrier before the current snapshot | A scan with an older end passes none. |
| **A barrier before each upsert and at the cut** | An `append` whose list does not exist. It costs no put, and doubles what a keyed table lists. |

A scan of exactly one `overwrite`, with that as its inclusive start, was still empty, as on any Iceberg table ([mostly fixed since](../bugs/a-scan-of-one-upsert-was-empty.md)). Flink's default start
is such a scan, so on a keyed table it fails only at the next commit. PyIceberg 0.11 has no incremental scan and gets no barriers.

A snapshot at the cut that adds the whole table would give a reader from the beginning its rows instead of an error. Its manifests
would change with each commit, so it was not built.

## Trino

Trino sends its library's version, and then wraps the table in a class that plans from manifests. I found nothing in its requests
to tell it by. So opening a table writes the current snapshot's manifests up to 16,384 files and a million keyed rows. The latter is
the size at which [manifests on every load](iceberg-manifests-on-demand.md) began to hurt. Above that Trino needs `warehouse=manifests`.

Spark's streams fail under server planning in Iceberg 1.12 ("FileIO is not available"), before they read anything. They need the option too.
