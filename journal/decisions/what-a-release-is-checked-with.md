# What a release is checked with

## The rolling upgrade

`bin/test-upgrade` had no followed table, though following has more new tasks and records at level 4 than any other part.
It now has one, whose source takes an equality delete and a position delete in each step, and whose answers are checked after each.
The source's writer is the history check's, on Iceberg's own library. PyIceberg was no option, since it writes no delete files.

These runs went from 0.4.0, with five nodes on four cores. None failed a commit or an answer.

| Store | Order | Files in a table | Commits, own and source's | Longest write | Longest read after a source's commit |
| --- | --- | --- | --- | --- | --- |
| Folder | By turns, sequencers killed three times from the rise on | 5,000 | 1,743 and 120 | 1.75 s | 7.8 s |
| Folder | Servers first, from level 1 | 20 | 1,433 and 56 | 0.36 s | 16.2 s |
| MinIO | Servers first, sequencers killed | 5,000 | 2,050 and 144 | 2.26 s | 15.7 s, across a kill |
| Folder | Workers first: forward at level 3, back, and forward | 20 | 4,144 and 294 | 0.7 s | 5.5 s |

A wrong guess: the 16 s looked like a new sequencer with a task that old workers cannot take. One new server with one old worker caught up in
0.3 to 1.7 s, and a repeat on busier cores had such a wait under an old sequencer too. Workers lower their priority within a session, and the
test had all nodes in one. Each node now has its own, and the run on MinIO then had no such wait before its kills.

## Stored data

A followed table names its source's files by absolute address and ETag, and a folder's ETag holds an inode.

| Way to keep one | Why not, or why |
| --- | --- |
| Rewrite the paths when it is loaded | The test would decode and encode the very bytes that it is there to freeze |
| A model source in `StoredTableTest` | It has no real layout of Iceberg or Delta, and a store in memory has no eras, owners or retirements |
| **A whole node on MinIO** | With the endpoint in the environment no address changes, and an ETag follows from the bytes |

`StoredClusterTest` opens that cluster from one file of 0.5 MB. It lacks a panel's records, the places of a trusted catalog, a separate log or upload
store, a source's deletes in the delete log, and a merge or deletion that is under way. Of those, only `SchemaTest` holds the records.

## Programs of 0.4.0

About 50 commands and requests of its manual ran three times: old on old, old on new, and new on new. Their outputs were compared.
One difference had no upgrade step. New servers write CSV without the spare quotes by which 0.4.0 knew its own guard against formulas, so the old command
wrote `'+44` back for `+44`. `--guarded-text` is right in both releases. Keeping the quotes would have kept the whole
[mechanism](input-that-could-mean-two-things.md) that was dropped, so this is a step in the changelog.

## The archive

It had over 400 libraries and no word of their licences, and Spark's jar kept one `NOTICE` of the several that it shades.
`licenses/` now has Maven's list, and the texts from the jars in `lib/`. Some jars carry no text, and are only listed.
