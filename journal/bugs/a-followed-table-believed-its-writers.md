# A followed table believed its writers

Stock ClickHouse lists a manifest as adding one file, however many it has. A table of 3,000,001 rows was followed as 1,046,545, and `verify` called it exact, because it compared the index only with the table.

## What was believed

| Claim | Used to | Now |
| --- | --- | --- |
| A list's count of added files | Stop reading a manifest early | Every entry is read |
| The counts of old and new manifests agreeing | Leave merged manifests unread | Their entries are compared |
| Counts of 0 added and 0 existing | Skip the manifest | It is read |
| An entry's `record_count` of 0 | Skip the file, also one of deletes | The file is opened, and kept even if it is empty |
| Any other `record_count`, a vector's count, the size of a delete file | Refuse the table when the file disagreed | The file decides |
| The summary's `added-data-files` | Notice a reused path in format version 1 | The entries that are marked as added are counted |
| A delete manifest's sequence number | Skip it when looking for deletes that apply to a rewrite | The highest of its entries |

Counts still spread work over tasks, where a wrong one costs only time. What the specification makes an entry inherit from its list is no claim, since it has no other source.
The data file that a position delete names in its entry is believed, as by every reader.

## Plans believed them still

Setting 37 claims falsely, one at a time, and comparing Spark on the source with a scan, a lookup and a plan showed what was left. A snapshot with deletes was planned by Iceberg's planner.
That passes over a manifest listed with no files, and under a filter over an entry of 0 rows, also one of deletes. So a scan had 5 rows and a plan 3, two of them wrong. Spark also reads nothing of a file whose entry has a size of 0.

| Option | Verdict |
| --- | --- |
| Leave it, since Spark does the same on the source | One snapshot would have two answers. |
| Hide the counts from Iceberg's planner | It takes wrappers of a table, a snapshot and a manifest, and an entry's count still gets through. |
| Plan every snapshot ourselves | Iceberg narrows equality deletes by their bounds, so each lookup on a table of upserts would read all of its partition's. |
| **Plan ourselves only where a manifest would mislead Iceberg** | Chosen. Each manifest that a filter needs is read once more, and the verdict is cached. A file that really is empty costs one footer, and changes nothing. |

The trial also showed the opposite fault. Iceberg takes a manifest once if a list names it twice, and the follower and its census both took it twice. And empty key metadata was taken for encryption.
False bounds and partition summaries still decide a plan, since nothing short of reading every file could do without them.

## Sources that break the rules

**Position deletes with the sequence number 0.** By the specification they apply to data of number 0, and the follower applied them. Iceberg Java's planner drops them, so a plan had rows that a scan lacked.
Making the plan follow the specification would disagree with Spark on the source, and making the scan follow Java would bring deleted rows back. So both refuse such a file, and only where it would apply.

**A manifest that is overwritten in place.** The follower had read the old bytes, and a plan read the new. The census would mend that, but it does not run on a table that stays as it is, and a server's cached manifests outlived the mending.

| Option | Verdict |
| --- | --- |
| Look at every manifest for each read or plan | A request for each manifest, where the budget is none. |
| Record each manifest's checksum when it is followed | Exact, but state for each manifest, and a scan still could not notice. |
| Compare a manifest's time with its commit's | Every restored or copied table looks overwritten, and stores give us no times. |
| **Take signs from the bytes that a plan reads anyway, and let a census decide** | Chosen. The signs are a checksum that this server has seen change, a length or a total of files unlike the list's, and on a small table a file that the table lacks. |

The plan then fails until the table is mended. A writer whose lengths are always wrong costs one census on each server, after which they are no sign.
My first version failed only the first plan: the second found the new manifest in the cache, read nothing, and so saw nothing. The doubt is now kept until a comparison ends it.
After the mending, the source's next merge doubled rows: a worker still had the old entries cached, so the mended file looked new. Changes that add an entry which the table has now lead to a full comparison.
A scan alone still gives the snapshot as it was committed, until a plan, `verify` or the next census notices.

## Merged manifests

The counts were believed for a reason: every hundredth append merges up to 240,000 entries, and [reading both sides](../decisions/following-a-table.md) had cost 8.3 s at p99.

| Option | Verdict |
| --- | --- |
| Read the new entries until an old one comes | Rests on the writer's order, and cannot see a removal. |
| Decode both sides into entries, as at first | 600 bytes an entry, and a call to the file system for each path. That forced a limit of 400,000, beyond which the whole table was compared. |
| **Compare 64-bit hashes of the raw entries, and describe only those that differ** | Chosen. A worker caches 8 bytes an entry and the first 256 entries, so a usual commit reads its manifest once. |

With 240,000 files, 7 snapshots a second and three merges, `interop/bench follow` made no full comparison. A file was covered after 1.05 s at p99, and a snapshot took 40 ms of CPU.
Believing the counts had given 0.6 s and 36 ms. These are single runs on different days, and this one had four cores of a busy machine.

## An entry is not a path

Two spellings of one path lead to one location, and a delete of `file:/x` took `file:///x` too. Storing each path as written would double the longest string that a file has, on any table of `s3a:` paths.
So a provenance has a hash of the path, which is 0 where the path is the location. A table from 0.4.0 learns the hashes in one record at level 4. Treating them as new entries would have indexed every file again.

A plan and an index still meet by location, since removed files keep no provenance. That can only keep a file too many. Copies of rows need the entry's partition, so none is made of a location that is listed twice.

## The second opinion

| Option | Verdict |
| --- | --- |
| Iceberg's planner | It skips a manifest with counts of 0, and drops equality deletes by bounds. The counts can be hidden from it and the bounds cannot, so it would disagree with a right table for ever. |
| The follower's own full comparison | It had shared the skip of files with no rows, and would share the next such fault. |
| **A census with its own loop over the manifests and its own matching of deletes** | Chosen. It is about 100 lines, and uses no cache, index, vector or earlier snapshot. It shares the decoding of entries and delete files. |

A worker returns a count and a hash of each file's dead positions, so the server holds about 100 bytes a file. The mending takes its list from the census too. So it works while the follower's reader is still wrong, which `SourceClaimsTest` shows for six kinds of fault.

A check costs one read of the manifests, and of the key columns under equality deletes. A fixed interval suits no range of sizes, so the pause is 200 times the last check and at least 10 minutes. A table that has not changed is not checked.
My first version called a table wrong if it lacked a file that really was empty, as every table from 0.4.0 does. That would have expired its history for nothing.

## Snapshots that 0.4.0 took in

A later compaction can heal the latest snapshot and leave earlier ones wrong.

| Option | Verdict |
| --- | --- |
| Expire all history at the upgrade | Nearly every table is right, and [this was a bug before](an-upgrade-expired-followed-history.md). |
| Compare a snapshot when it is first read | Plans name the current snapshot, so during an upgrade each would wait for a whole comparison. |
| Compare all of them | An hour at 6.7 commits a second is 24,000 comparisons. |
| **Compare from the newest back, for 10 minutes of work, and expire the rest** | Chosen. A small table keeps everything, and a large busy one loses time travel to before the upgrade. |

A 0.4.0 worker may still take a task until the level is 4, so only a comparison at that level is recorded.

## The census repeated itself on a small cluster

Seed 1633 failed because `verify` never answered within a client's 20 s. The census was cut into a share for each task's worth of rows, and the shares went one at a time through the only worker.
Each share reads the list and every delete file again, which took about 0.9 s there, whatever its rows. A small cluster would have paid that up to 256 times.
Now there are as many shares as can run at once, and more only if one would have over 16 tasks' worth of rows. The seed ran 589 shares before it failed, and now runs 2.
One share for each slot, whatever its size, would be shorter still, but on a large table it would hold a slot for hours.

## A seed that blamed the follower wrongly

Seed 3554 reported an extra row. The step that tests mending forges the current snapshot under its own id, and took a table that held that id for one at rest.
After a rollback the follower held it, and still had turns to follow from an earlier look. It recorded the snapshot as it had been, and the model judged that instant by the forged rows.
The step now waits for a whole run of the follower first. What it demands afterwards is unchanged.
