# Following Delta through the Iceberg follower

A Delta table could not be indexed at all. The follower already took a source as a head, differences, parts and a census, so the plan was one more reader. A few minutes with delta-spark 4.4.1 showed four of my assumptions to be wrong.

## What Spark really writes

| I assumed | What happens | What we do |
| --- | --- | --- |
| `metaData.id` names a table, as Iceberg's UUID does | `REPLACE TABLE` changes it within one log, and `RESTORE` changes it back. A log that is put back to a backup would keep it. | The size and CRC of the last followed commit show that it is the same log. The id counts only once that commit has been cleaned away. An ETag would not survive a copy. |
| An `add` is a new file | Turning on row tracking adds every file again, with no `remove` | A difference may go by name. `NamedChanges` fits it to the table by each file's count of dead rows, and anything odd leads to a full comparison. |
| Kernel's snapshot will do | Spark writes the type `void`, for which Kernel has no type | We parse the schema. Kernel finds checkpoints, reads their protocol and metadata, decodes vectors and replays the log for the census. |
| Fields have ids | Only with column mapping, which can be turned on later, and never for a list's element | An id is a hash of the stored path. Counting fields would shift at `ADD COLUMN FIRST`. Two of a table's n fields collide with a chance of n² in 4 billion, and such a table is refused. |

A `RESTORE` that brings a row back would have cost a full comparison, as Iceberg's rollback does. A Delta vector holds all of a file's deletes, so one step can renew just that file.

Iceberg's metadata lists all earlier schemas, which tells us when a name meant another column. In Delta that would take every retained commit after each takeover, 24,000 an hour at the customer's rate. So the table stores the names of each retained schema.

## Kernel with no Hadoop

Kernel's default Parquet handler brings 76 MB with it. Ours is under 100 lines on our own reader, and the two jars add 3 MB. Kernel sees every table at one made-up path, so its rules for spelling never meet ours.

Kernel reads commits one after another, and cannot divide a checkpoint among workers. So following replays the log by itself, in ranges of rows, and Kernel's replay is the census's second opinion.
Each share of a census first replayed the whole log, which is 12 times at 240,000 files. Keeping one replay on each worker would take heap for every file. Dividing rows with no more ado would be wrong, since two shares may find different checkpoints.
So the server plans the census: it names the log's files with their tags, and Kernel sees only those, and only its share of their rows. The first share also reads everything for the vectors. Twelve shares read less than four times the checkpoint's bytes.

## Cost

`interop/bench delta` follows the same files in both formats by turns.

With 30 ms added to each request, a small table first started in 3.2 to 3.6 s, against Iceberg's 2.1 to 2.4. I blamed the checkpoint, and took about seven round trips out of reading it. The figure did not move.
The tasks' times showed that most of the gap came before them: on a folder the look asked for 15 new commits one by one. The benchmark had also been hiding the first look, which the server remembered from the turn before.
Now the look asks side by side, the first look reads the commits after a checkpoint side by side, and the benchmark starts cold.

Then I repeated the mistake. I took tags from the listing, read a small checkpoint in one request and ran independent reads side by side, and the start did not move.
The benchmark's log has up to 105 commits after its checkpoint, and up to three nodes read them 32 at a time. Its cold start was also false: a touched log made the server probe for new commits before it began again.
Now up to 128 are read at once, within 64 MB, and each turn moves the log to a new place. I did not time these two apart.

| Delta over Iceberg: ratio of means, and worst turn | Start | Commit |
| --- | --- | --- |
| 100 files, before | 1.22, 1.31 | 1.11, 1.20 |
| With fewer round trips | 1.29, 1.49 | 1.07, 1.12 |
| Also 128 at once, and truly cold | 1.11, 1.34 | 1.01, 1.09 |
| The same, 20,000 files | 1.07, 1.19 | 1.10, 1.21 |

Each row is three turns of 15 commits with `--store-delay`, on four cores that also ran builds, so a tenth is noise. The source is a folder, where an idle look takes four requests. In a bucket it takes one.

At 240,000 files, with `--store-delay --slots 16`, three turns of 40 commits gave these. Every answer was right. The three cores ran nothing else, but the machine's others were busy.

| | Iceberg | Delta | Ratio of means, and worst turn |
| --- | --- | --- | --- |
| Start, s | 22.1, 22.4, 22.2 | 18.3, 19.6, 19.5 | 0.86, 0.88 |
| Median commit, ms | 562, 598, 562 | 599, 583, 615 | 1.04, 1.09 |
| With no delay and two slots: start, s | 12.1, 12.3, 12.3 | 6.9, 5.9, 6.1 | 0.51, 0.57 |
| The same: median commit, ms | 23.5, 22.2, 19.7 | 13.6, 11.3, 10.6 | 0.54, 0.58 |

I first ran it with two slots on each worker, and gave up: a third of one turn's index took three minutes.
A repeat at 100 files with the delay gave 1.19 to start (turns of 1.24, 0.94 and 1.44) and 1.12 for a commit. So a small table's start only just meets the goal of 1.2, and three turns cannot show that it does.

**At rest.** A resting table is compared with its source by a mark. That held the commit's time, which each server makes up if the writer gave none, so two servers disagreed about an idle table. Delta's mark now leaves the time out.

## A vacuum is not an expiry

The simulated Delta source deleted files and forgot versions in one step, as Iceberg does. Once it did them apart, 6 of 152 such seeds failed: `verify` met a vacuumed file of a version that the log still listed, and reported damage.
Such a version is now unproven, like an expired one. That the source has moved on is not enough, since a busy source would then hide a lost file. A census of the current version must lack the file too.

## Paths in the log

Hand-written logs on MinIO showed two paths that we read otherwise than a URI means them. `//other/a` lost its bucket, so the file of that name in the table's own bucket was read. `x//a` and `./x/a` went to S3 as written, or were refused.
Iceberg's S3 client keeps a doubled slash, but Delta's readers go through Hadoop's paths, which drop it. A log's path is now normalized before it meets the allowed places.

**In the history check.** Its writer is delta-rs, which starts in a second where Spark would take a core from the nodes. It merges, deletes, compacts, restores, cleans its log and vacuums a partitioned table, but writes no deletion vectors.
The judge is the one for Iceberg, unchanged, and a restore is no reason for `expired`. We had not expected that a vacuum makes two versions, so the writer reports those on the way too. Following needs level 4, so it begins amid the faults.
