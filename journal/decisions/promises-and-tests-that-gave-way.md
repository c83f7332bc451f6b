# Promises and tests that gave way

Outside readers listed where the documents of 461ac376 promised less than the requirements or than before, admitted a fault, or had a test changed so that it passed. The ids are theirs, and items with one verdict share a row.
A model that wrote none of the fixes gave these verdicts at a5d740c0. *Run* means that it ran the named outside script or test once, with no control. *Code* means that it read the code or the test. *Text* means that it read only the manual, the known issues and this journal, which is the weakest evidence.

- **Restored:** the fault is gone, and the promise or test stands again.
- **Right:** the change or limit is sound, for the reason given.
- **Open:** the promise stands, and the [known issues](../../known-bugs/README.md) list its breach. **Added** means that they had left it out.

| Item | Verdict | By |
| --- | --- | --- |
| W1, W2, I6, X35, "only one of six": commit p99 | Open. The promise has no condition, and "with no fault" is gone. | Text |
| W4, W5, X26, X43, 24 long locked steps, a source's slow commits, the failover check's one run | Open. No rule judges the length of a locked step. The 3 s needed "room to spare" in 0.4.0 too. | Text |
| W6, W7, a followed table's expired snapshots, X33, the upgrade's expiry | Right. The requirements include cleanup, and an instant whose deletes or files are gone has no right answer. Sound snapshots no longer expire with a faulty one, except at the rise from level 3 and for a lost vector. | Run: `caveats/26` |
| W8, X25, X29, X44, T19, T22, T23, a broken page, a take-in of unreadable values | Restored for a long tail and for a damaged shard of up to 250 million rows. The rest is open. To find a page's fault at the take-in would mean decoding the table. | Run: `ProgressTest`; code |
| W9, X3, X40, R1, R8, M24, a bit that flips, `max_lag_ms` | Open, but restored for a name's next table. | Run: `caveats/24` |
| W10, X12, U15, F26, lost newest slots, a lost catalog entry | Restored with default settings. Open if every witness goes too. | Run: `caveats/10`, `22` |
| W11, I3, a purge that repeats work | Restored, in the promise and in the judge. | Run: `KeptProgressTest`, the history check |
| W12, I7, I5, I10, appends that are debt | Right. Lookups scan debt, so no row is missed and no writer waits. | Code |
| W14, X38, X39, L22, 120 TB and 1,000 machines | Not shown, and the manual says so. The page of promises holds no old runs. | Text |
| Current columns, 100 snapshots, Spark's cache, a catalog that is away, L11, L12 | Right. Each gives an error where the answer is unknown, or is the client's own setting. `table@INSTANT` reaches any retained instant. | Run: `caveats/35`; text |
| K29, appends that conflict or wait for copies | Right. An append can rest on a read, and passing it doubled rows. | Text |
| X4, late copies, a jumping clock | Restored for drops, creations, rejections and limits. Open for `clean`, `columns` and `durations`. | Run: `caveats/43`; code |
| X6, X9, X41, X45, a Flink job that is down for a day | Right. The period is stated, or the operator asks for the loss by name. | Text |
| X8, duplicates of a first import | Right, since they are the files' rows and are counted. Engines no longer trust that key. | Run: `caveats/21` |
| X11, X13, a second pool of MinIO | Right. These are stated assumptions about proxies and stores. Running nodes still do not probe again. | Text |
| X16, U4, instants that are used again | Restored, and open if the servers' notes go back too. | Run: `caveats/05`, `06`, `27` |
| X18, U5, old times of day, a digest of rotten bytes by 0.3.0 | Right. Nothing stored tells such old data from sound data. | Text |
| X19 to X23, K28, `allow-places`, Trino's grants, K10, L4, L6, D7 | Right. These are stated periods, options and bounds of what Tidemark controls. | Text |
| X24, X31, X46, writing a vector, 4 billion files | Restored for long keys, purges and vectors. The rest are stated limits with an error. | Text |
| Memory that is never refused, and the room for files | Added. | Code for the room; text |
| X27, X28, X34, X36, D10 to D12, L18 | Right, since a build or upkeep may be delayed. Missed goals are no promises. A large run in an absent store is open. | Text |
| X42, R24, C7, one time with two snapshots | Restored for followed tables. The untraced read of 0.4.0 stays untraced, and outside tests did not repeat it. | Run: `caveats/07` |
| X47, a copy that takes the stores, a mount point | Restored, and open for a clone at the same address. | Run: `caveats/09`, `32` |
| X48, a lost boundary | The false alarm is added. Outside tests found no stale read in 36 tries. | Text |
| Stock clients' zeros, NaN, UUIDs, paths and old handles, K18, K21, fastparquet's `/`, an overwritten import | Restored for planned scans of NaN and zeros. The rest is open, and PyIceberg's null list is added. | Run: `caveats/17`, `19` |
| False bounds in plans and deletions | Restored, and open beyond 4,096 followed files. | Run: `caveats/14`, `15` |
| An upsert that shows as an append | Right. That reader has no earlier row to replace. | Text |
| A followed table that differs until its check | Narrowed to overwritten manifests, and open. | Text |
| Delta's zones, collations, `char(n)`, `REPLACE TABLE` and restored log | Right. The log names no zone, the connector leaves collations to Spark, and the last two are errors. | Text |
| U+FFFD for other bytes | Right, since Parquet has the bytes. A map loses no entry now. | Run: `caveats/34` |
| Wiped values, T2, `UnclearInputTest` | Restored, the test's refusal too. Open for Iceberg clients' own nulls. | Run: `caveats/01` to `03`, `42` |
| A unit from an uncommitted part, a half-closing client, `inspect.entries()`, a lost list of originals | Restored. | Run: `caveats/40`, `41`, `39`, `30` |
| Unread outputs, a sweep with no checkpoint, a damaged manifest | Restored. A full store is still swept first, since it has no room for a checkpoint. | Run: `caveats/37`, `38`, `29` |
| `AvailableNow`, streams, an empty changelog | Open. | Text |
| Endless `SlowDown` | Restored: it ends after an hour. | Text |
| A hanging import, old receipts in a data store, a commit after a retirement, the log of reads | Added. | Text; code for the last |
| R13, covered lookups of followed tables | Added. The 4 MiB in address order are a stated limit. | Text |
| H15, H20, a frozen server, equality deletes with no index, DuckDB's hang | Right. They cost only time, and the last has none of our code. | Text |
| R32, C14, T10, T21, T31, T33 | Right. Each replaces a missed row or a silent loss, or lets a commit pass an unrelated change. | Text |
| F17, F19, F20 | Restored in the manual. The product had kept them, and `ClusterHealthTest` and `StepDownPolicyTest` hold it to them. | Code |
| A19 | Right. The number of an upload's files changes no answer. | Text |
| U6 | The pages now agree. A cluster from before 0.4.0 takes two steps, and needs no stop. | Text |
| "Each bug has a script" | The README no longer says so. | Text |
| `ProgressTest` after all nodes were killed | The 60 keys and 2 s are back, beside the smaller case. That read is right after 7.7 s, so only the smaller case demands a wait of 12 s. | Run |
| `ManyDeletesTest`'s priority, and the oracle's stopped time | Each gave way to an open bug: starved workers, and `caveats/25`. Undo each with its fix. | Code |
| The checks' `Tidemark-Seen`, and refusals in a table of 0.4.0 | Right. The first is the upgrade step, and a refusal now needs a value that may be live. | Code |
| A missing run after `--lose-store` | **Still too wide**, since it has no end. The last verifications must pass, now on followed tables too. | Code |
| The repairer's `retire-store` | **Still too wide.** It does not check that a store was away. | Code |
| List indexes, `NEAR_STORE`, `files/53`, three deleted tests, a held port | Right. The first is documented, and the second is no faulty worker. The others lost no assertion that could fail. | Code for the first two; text |

## The manual's false sentences

All twenty outside scripts of `journey` pass. The other sentences of that list were compared with today's pages, by reading.
Four were still wrong, and are mended: the archive's README, the line of an error in Parquet, importing a folder in parts, and the nulls of a kept Java writer.
Whether `table show` marks guessed booleans and dates was not tried.
