# Trying to break the fixes of followed tables

This tested 21aff1d14, 91ccd767c, 5d8a45131 and 24f801976 on real processes and four cores.

## What was tried

Iceberg Java, PyIceberg and delta-rs each changed a table by transactions, overwrites and upserts. Five clients read them on two servers, by lookups, counts, scans, queries, pages, plans for engines and `/iceberg`. They read fresh, with a lag, by instant, by snapshot and by time. A checker held each answer to a model of the source.

| Run | Answers | Wrong |
| --- | --- | --- |
| Release 0.6.0, to test the checker | 2,153 | 10 from inside a transaction |
| A retention of 1 s, and a cleanup twice a second | 2,039 | None |
| Kills and pauses, on MinIO and on a folder | 698 and 1,747 | None |
| A rolling upgrade from 0.6.0 through the rise to level 7, on a folder, with smaller transactions | 5,980 | None |
| The same on MinIO, with kills after the rise | 1,714 | 10 from inside a transaction, all while 0.6.0 still ran |
| Delta on MinIO, with vacuums and faults, by an earlier checker | 1,029 | None |

The upgrades had `--level-delay-seconds 25`. Named instants also held through a kill of all nodes, and a source that was put back to a backup. A rollback into a transaction was followed, and cleanup took the spent claims.
`bin/check-history --store folder --seconds 20 --workers 1 --rate 0.5` passed, in one run.

## What it found

- **A restored backup had expired a retained instant.** A read had named it just before all nodes were killed, so it was a former name, and the backup lacked its claim. Release 0.6.0 gives its rows. [It is fixed](../bugs/a-backup-forgot-the-instant-of-a-read.md) in e206da06c, and the same run now gives them.
- [Level 6 shows half of a transaction](../bugs/level-6-shows-half-of-a-transaction.md), which stays open.
- **On a really full folder store,** reads by instant, by snapshot and with a lag were right and quick. Once the source had committed, one fresh read took 4.6 s. After the store was filled again, fresh reads got `unavailable` after 10 s, with an error that blames the catalog. Reads by time failed too, even for a time that had been read before. All came back with room. This is not mended.
- Seeds 601 and 603 failed on a plan's rows before 3515a6a2e. Seeds 600 to 640 pass since.

## The changed judges

| Judge | Verdict |
| --- | --- |
| `Client.checkFresh` | The old one was wrong, since it demanded an acknowledged record even if that was half of a commit. The new one was too weak: it also excused descriptions, and took its floor from the product's `SourceHeads`. Both are tightened in 90a4587bd. It still trusts the log's marks, which `SourceReads` and `UnrecordedReads` hold to the model's heads. |
| `HeavyDebtTest` | The old values were no promise, but they tested that a lookup goes back no further than it must, which was lost. They are back, after a look at that commit. The new values now hold for a transaction and an overwrite, and `follow-debt-head` is still caught. |
| `SourceReads`, `UnrecordedReads`, docs/promises.md | Stricter |
| `RandomRun` | It only adds transactions. It leaves them out at level 6, where the bug is open. |
| `FollowedLookupBudgetTest` | It allows exactly the one put that the fix needs, in as many turns as before. |
| `Oracle.garbage` | It excuses only claims, but by the product's `isSpent`. So it would miss a rule that kept claims for too long. |
| `ClaimedBucket` | `NameClaims.claim` makes the look that it no longer does. The put of nobody's claim has none, which can only expire a name. |

## Not tried

Spark, Flink and Trino themselves, a full MinIO, a retired data store with claims in it, and two real commits that meet at one name. The mutations `name-read-once` and `name-recorded-once` were not checked.
