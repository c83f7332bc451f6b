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
Each share of a census replays the whole log, which is 12 times at 240,000 files. That grows with the square, and needs a pinned checkpoint before tables of millions of files.

## Cost

`interop/bench delta` follows the same files in both formats by turns.

With 30 ms added to each request, a small table first started in 3.2 to 3.6 s, against Iceberg's 2.1 to 2.4. I blamed the checkpoint, and took about seven round trips out of reading it. The figure did not move.
The tasks' times showed that most of the gap came before them: on a folder the look asked for 15 new commits one by one. The benchmark had also been hiding the first look, which the server remembered from the turn before.
Now the look asks side by side, the first look reads the commits after a checkpoint side by side, and the benchmark starts cold.

## Paths in the log

Hand-written logs on MinIO showed two paths that we read otherwise than a URI means them. `//other/a` lost its bucket, so the file of that name in the table's own bucket was read. `x//a` and `./x/a` went to S3 as written, or were refused.
Iceberg's S3 client keeps a doubled slash, but Delta's readers go through Hadoop's paths, which drop it. A log's path is now normalized before it meets the allowed places.

**In the history check.** Its writer is delta-rs, which starts in a second where Spark would take a core from the nodes. It merges, deletes, compacts, restores, cleans its log and vacuums a partitioned table, but writes no deletion vectors.
The judge is the one for Iceberg, unchanged, and a restore is no reason for `expired`. We had not expected that a vacuum makes two versions, so the writer reports those on the way too. Following needs level 4, so it begins amid the faults.
