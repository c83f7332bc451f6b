# Reads ahead of the follower

This is the read side of [a tail for followed tables](a-tail-for-followed-tables.md).

## The problem

In 0.5.0 a fresh lookup in a followed table took 4 s, and failed with no worker. It waited for three or four rounds of the follower, each of which stored vectors and wrote a record.
With deletes recorded as a tail a round needs no worker, but the read still waits for the round under way and then for its own.

## The roofline

A read must ask the catalog. If there is a new commit it needs, in turn, the manifest list, the manifests, the footers beside the delete files, and the indexed columns. A catalog that names a metadata file adds its read.
At 6.7 commits a second nearly every read meets a commit that is too young for anyone to have read, so polling does not shorten the slowest reads. That is five requests in turn, most of them two or three wide.
With a median of 30 ms and a 99th percentile of 150 ms, and a second copy of each slow request, we estimate 0.22 s at the median and 0.45 to 0.5 s at p99. **So the target of 500 ms is about the floor.**

## What was built

| Part | Job |
| --- | --- |
| `EvidenceReader` | Reads one step on any node. The cache shares it between the reads and the follower. |
| `Overlay` | Takes the follower's `PlainSteps`, one snapshot at a time, and applies the records to a state that is never stored. Their objects stay in memory. |
| `Continuity` | Says whether the follower would record anything else. If so, the read waits for it. |
| `SourceLooks` | Asks the catalog beside the log, and polls while the table is read and the source commits. |
| `DebtRuns` | Gives each file in debt a run in the cache, by the writers' `RunBuilder`. |
| `SnapshotInstants` | Says which instant a snapshot will have. |

A step's record depends only on the snapshots before it. So it is made once, and applied again to each newer recorded state. When the snapshot is recorded, its keys in memory stand in for the stored ones.
A read whose own look takes over 2 s asks the follower too, and takes the first answer.

Two caches had to learn that a state may never become true. `RunLives` remembers only recorded removals, and the shared tail holds only recorded commits. Each has a mutation.

## Which instant a reply names

A client may read a reply's instant again on any server, as page tokens do.

| Option | Verdict |
| --- | --- |
| The recorded instant beneath | It gives other rows when it is read again. |
| Only the snapshot | It breaks programs that follow the manual. |
| Wait for the record | Built, and kept for all that is no plain step. It is the yardstick below. |
| Ask the sequencer for a promise in memory | No write, but reads stop for a failover, which also loses the promise. |
| **Compute it** | Chosen. |

The first design had an anchor in the state, which the sequencer closes and reopens by records. None of that is needed. The anchor is the last snapshot. The one that is n commits later gets an instant in the nth block of 4,096 after it, and a checksum of its list picks the place in the block.
The checksum is for a source that is put back to a backup, and so counts again. Two checksums meet once in 1,024 times, and [the sequencer keeps those apart](../bugs/two-snapshots-had-one-instant.md).

- Other records pass those instants by.
- A snapshot that cannot be recorded there goes beyond all that reads can have named, which is 1,024 blocks.
- Instants stay behind the clock's microseconds, to which a cold start skips. Above 244 commits a second, or for 4 s after such a start, snapshots get plain instants and reads wait for them.
- A source with no sequence numbers has no such instants. One that shows only its current snapshot could hide a named one from the follower, so reads wait there too.

## Wrong guesses

- **That an instant whose place had been passed could simply expire.** We thought only of thousands of records in the second before a snapshot's. But every start of a whole cluster skips to the clock. A test of real processes under faults found that: a read just before the kill, or just after the start, named an instant that was then `expired`.
  Such a snapshot now keeps its former name, and reads translate it. That also covers the thousands of records.
- **That a page token would fit.** It holds a fingerprint of the snapshot's time, which only the record fixes. Our test passed because the two times happened to be equal. A named snapshot's fingerprint is now of its id alone.
- **That instants could jump at any level.** A round that began at level 5 and ended at 6 had stamped its vectors with consecutive instants, and a seed gave a deleted row. It never reached a release.
- **That the reader of evidence should hand its bytes to the maker of runs.** It raced with the lookups. Reading a small file whole with its footer, and once more for its run, takes the same turns and no hook.

A read no longer makes the follower record what it has seen. Requests that describe or change a table first wait for the snapshots that their own server's reads have had, so a purge after a read still sees the delete.

## Measured

All runs are of `bench customer --way follow --load ingest --aws-path`, on 18 cores of an AMD EPYC, with S3's delay, new seeds and every answer checked. Lookups began when the indexes were ready, at ten keys and one postcode a second. The catalog is a file that names a metadata file.

Covered lookups (`--covered`) on 96 files for 25 s, three runs of each by turns, in ms. Both commits were timed before their last rebase, and the overlay before it kept former names.

| | Waits for the record (3aea332b) | Overlay (cf15823b) |
| --- | --- | --- |
| The first lookup of a key | 2,380, 2,611, 2,519 | 874, 1,111, 946 |
| The first ten keys, p50 | 2,103, 1,781, 1,908 | 458, 350, 321 |
| Later keys, p50 | 1,170, 1,404, 1,785 | 311, 297, 289 |
| Later keys, p99 | 3,446, 3,110, 3,322 | 1,075, 880, 856 |
| Later postcodes, p50 | 887, 1,859, 1,829 | 307, 293, 352 |
| Later postcodes, slowest | 1,665, 2,370, 2,586 | 575, 701, 753 |

Each p99 of the overlay rests on about 190 lookups, and of the yardstick on 12 to 52. Both have runs in memory for debt, whose own gain was not timed. In turns, a lookup just after a commit takes five, and `FollowedLookupBudgetTest` holds it to that.

These are single runs on 48 files, with large manifests read beside small ones and short ranges searched early. Neither of those two changes was timed by itself. The host was busy during the first two rows.

| Later lookups, ms | Keys | p50 | p90 | p99 | Postcodes | p50 | Slowest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| From the files, followed | 181 | 334 | 543 | 1,364 | 16 | 332 | 894 |
| From the files, imported | 221 | 215 | 405 | 638 | 20 | 364 | 588 |
| Covered, `--catalog-millis 200` | 172 | 431 | 547 | 813 | 19 | 432 | 729 |
| Covered, `--no-worker` for 300 s | 2,943 | 290 | 441 | 927 | 294 | 302 | 1,738 |

With no worker the table took 2,080 commits and 17 compactions, no lookup failed, and none of 3,262 answers was wrong.

**Both targets are missed.** A covered lookup's p99 is 0.8 to 1.1 s, and not 0.5. A whole row by key takes 1.55 times an imported table's at p50 and 2.1 times at p99, and not 1.3. The five turns after a commit alone take longer than an imported table's whole lookup.
We have not traced the slowest lookups on a quiet machine. We suspect the source's compaction, every 10 s, which brings a file of 144,000 rows and standing deletes, and code that is not yet compiled.

## Left open

- Plans through `/iceberg` wait for the record, since the files of rows that they store are named by instants and file ids which cleanup must know. The connectors' plans do not wait.
- The catalog's reply is still read whole for each commit. `snapshots=refs` would hide the commits between two looks.
- A cold server reads all of a snapshot's delete manifests for its first commit, to find the deletes that stand against new files.
