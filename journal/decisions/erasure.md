# Erasure that says what it leaves, and imports that stay put

## The problem

A purge answered 200 whatever it had achieved. In a versioned bucket every deleted object stayed. One dot-named object below
`incoming/`, such as Hadoop's `.crc` files, made each bulk delete on S3 invalid, and on a folder was never listed. Nothing said which
imported files still held erased rows, and the table forgot their names an hour after compaction.

Compaction also went too far. It copied an import of 240 files of 8 MB within 70 s because they were small. Ten days after a round
of scattered updates it would rewrite every file at once, in id order, ahead of the small files that were piling up.

## Why no test saw it

The erasure test searched every stored byte, but on a folder, in a table with no imports and no Iceberg writer. The simulation
checks answers, and a needless copy changes none. Tests asked for compaction, so none showed what it did unasked.

## Versioned buckets

| Option | Verdict |
| --- | --- |
| Refuse them at start-up | It stops clusters that followed the manual and added a lifecycle rule, and misses versioning that is turned on later. |
| Delete every version at once | It takes away the undo that versioning is turned on for. |
| Erase them in a purge, and by themselves after `erase_seconds` | Taken. It adds one period to the bound. |

The version of an object that the table still names is spared, since it is the way back from a stray delete. If the rights are
missing, the purge names the folder. Whether a bucket is versioned then shows in the reply to a delete, which needs no further right.

## What a purge names

Reporting only the known failures would repeat the mistake. The reply lists the table's folders and names every object that the
state does not, beside the files with dead rows, the tail and the indexes that are not clean.

Replaced files outside the store are written to lists beside the state. Writers that register files add 576,000 a day, which is too
many for a checkpoint. On a keyed table all of them are listed, also those with no dead row when they were copied: a row that is
deleted from the copy later is still in the original. The lists are never pruned, because an unmounted folder looks like a deleted one.

## Imported files

Rewriting an imported file does not erase its row, because the original stays. It does let the owner delete the original, and it
removes the row's index entries. With the default period and scattered updates it would copy 120 TB in ten days, unasked. So it
happens only on a purge, or if the owner chose `erase_seconds`. Tables of the first release keep the promise they were made with.
The limit is that a dead row's index entries stay as long as its imported file does. Dropping entries by vector in a merge would
end that, and [was built later](entries-of-erased-rows.md).

## Spreading the work

| Option | Verdict |
| --- | --- |
| Each file at its deadline | Files whose rows died together come due together: the whole table at once. |
| A random point in the period | Even, but each file is rewritten after half a period on average, which doubles the cost. |
| A pace of the pending bytes per period | The first guess. The pace falls as the work is done, so the rest comes due all at once. |
| As late as possible, at a pace of the whole table per period | Taken. |

With 100 files that each lose a row on day 0, `CompactionPlanTest` finds 10 due on day 1, 50 on day 5 and all on day 10. One such
file among 100 sound ones waits until day 10.

A background round may write eight full files for each worker slot. It takes first what saves the most files and dead rows for each
byte written. Up to a quarter of the budget is kept for erasure, by deadline, so that small files cannot starve it.
