# Covering indexes

A lookup paid for a page of each column of each row: one wide row cost 21 MB from pyarrow's files and 513 MB from DuckDB's. Only an answer from the index alone is free of the files' writer.
[The manual](../runs/figures-before-0.5.md#covering-indexes) has the figures.

## Where the values go

| Option | For | Against |
| --- | --- | --- |
| A payload section in each block | Entries stay in address order, so a frequent key's blocks can be skipped, and ties need no sort. It would fit the hash layout too. | A second format through the sorter, pieces, merges, sidecars and their checks |
| A wider sorted index, with the included columns as its last ones | No new code in writers at all | Keys turn -0 into 0, and a key's last column has an encoding of its own, so no range carries over without knowing the types |
| **The key, escaped and terminated, then the values** | Runs see only longer keys. A range carries over byte for byte, and the first zero byte ends the key. | Ties are sorted, and only the sorted layout can do it |

Only the last was built. A profile of its build bounds what a payload could save: zstd takes 35% of the samples, and all sorting 19%, of which ties are only a part. A payload would compress and move the same bytes, which are mostly the UUID.
That did not seem worth a second format.

## Liveness with no data file

Under ingest nearly every file is unsettled, so each row needs its record key: the tail confirms a hit against the real key, and a death in doubt against its digest. A hash alone would not be exact. A hash and a digest are
22 bytes that do not compress, which is more than a compressed UUID, and they cannot be returned as a column. So each entry carries the real key, asked for or not.

The tail gives a recent key's address, and used to spare the lookup every run. A covered lookup now searches the one run that covers that file.

## Order

Address order goes in windows, each of which searches all the matches again. That is cheap at 8 bytes an address and with blocks to skip, but a window holds a tenth as many entries, and no block of a covering index can be skipped by file. So covered answers come in the
index's order, where a window reads only its own blocks. The directories say how far that is, which keeps a first page of a huge range to a few blocks. Support's lookup wanted this order anyway.

A page token holds the last entry. With only its address, the next page would begin with a read of the data file.

## The default index on a composite key

A hash of the whole key cannot find one shipment. A hash whose top bits come from the first column could, but key sets, the tail and settling share that hash, and it is stored. So the default is now sorted, at 3.7 times the work
and 1.2 times the bytes, and a large table gets a hash index for settling beside it. The choice is made before the record is written, since stored records mean hash by a null layout.

## What was nearly wrong

- A writer of 0.1.0 ignores unknown fields, so it would have written plain entries for a covering index. They have a section id of their own, and that writer's files become debt.
- The limit of 64 KiB on a sorted key would have let someone's new index refuse every writer's long rows. Such a part now commits as debt.
- `verify` finds duplicate keys by equal hashes of entries, which included values would hide. It hashes the key alone for that, and cuts its ranges between keys.
- Iceberg plans ended "all keys with these first columns" with the byte FF, which a last column's value can begin with. That was wrong in 0.1.0 too, for one UUID in 256.
