# Trying to break the faster job

A tester had half an hour and five shared cores for the changes to merges, hashing, the take-in and the keepers. Times here say little, since the machine's load was up to 100.

## Found

- [A cut manifest or list of a source hid rows](../bugs/a-cut-manifest-of-a-source-hid-rows.md), in a follow and in an import, and a follow by 0.6.0 did the same. It is fixed, except for a cut exactly between two blocks.

## What held

| Tried | Result |
| --- | --- |
| Two hash indexes and a sorted one on 1.1 to 1.3 million rows, by clippings, with workers of 128 or 160 MiB. One value had 35% of the rows. Some keys were empty, null or began with a zero byte, in seven ways of writing Parquet. Deletes, upserts and a compaction followed. | Four runs. `verify` was exact, and counts matched a model. |
| Two of those had a worker of 0.6.0, and one its server too. In two the server and a worker were killed during the merge, and another worker was paused. | The same |
| PyIceberg's manifests of 9,000 entries, with deflate, zstd, bzip2 and no codec | Every row |
| Those manifests with a cut block, a cut marker, a zeroed end or a byte added | Refused |
| 17 paths around five nested or like-named `--allow` places and a store inside one, and a link that leads out | Each taken or refused as it should be |
| A server killed at its first large slots of a take-in of 141 pages, twice for an import and twice for a follow | The repeat gave each row once, with its path's values. |
| `bench job` on 6 million rows, with 20 writers at ten times the rate, and all workers killed at 90% | No fault |
| `bench customer` in both ways, by clippings, with 20 writers at ten times the rate and 300 reads a second for a prefix | No fault in 495 answers or in the indexes |

## Leads

- **`verify` outlasted two runs of `bench job`,** by over 120 and 200 s. Both had 200 writers at ten times the rate, `task_rows=20000`, and `--kill all`, and one had a slow store. The builds had ended, but the answers were never judged. A fresh node on each store then found both indexes exact within 22 s. The cause is unknown.
  A third run on 3 million rows ended with no fault. Its record-key index took 47 s to verify, with both workers busy in `SuspectSurvey`. That suggests slow work with such small tasks, but the first two runs had not verified their postcodes either.
- In those runs a key lookup took 5 and 22 s at the median, with all nodes and writers on the five cores.
- Spark's large manifests were not tried, as its write did not end in time. Nor was a keeper shown to be backed up, so a merge's reads from the store for that reason were only read in the code.

## As second reader

| Change | Verdict |
| --- | --- |
| `PooledLimit` (b93815963) | As strict in sum, by its code. The keeper carries each day's debt, so the long rate is 5,500 a second. A day may be 1 s ahead, plus what is admitted between two reports, where each share could be 2 s ahead. A share that cannot reach the keeper has no pooled limit and says so only in its own output, so search those for `FAULT`. `PooledLimitTest` is new. |
| Manifests merged in small steps (d51f8179e) | No judge changed, but the load is lighter. Above 10,000 files a follower no longer meets the rewrites of large manifests that Iceberg's defaults make. Followed runs under ingest from before and after it cannot be compared, and results must name the setting. |
| `MergeCursor.requireOrder` | Stricter: it also checks floors, and one block more. |
| `HashWindowTest` | As strict: the same comparison, now for two windows, and a further case. |
