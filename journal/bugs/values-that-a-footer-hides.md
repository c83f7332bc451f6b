# Checking foreign values at import

An import used to trust a file's footer. Three small files showed what that misses: noon in three units became three numbers
in one column, Spark's legacy 0001-01-01 read as 0000-12-30, and an INT96 time with nanoseconds got in and then failed every scan.
The tests had not seen it because they compared us with parquet-java, which also returns the stored number.

## Nanoseconds

For INT96 this choice was [later reversed](one-int96-time-stopped-an-index.md), except in keys.

| Option | For | Against |
| --- | --- | --- |
| Cut to microseconds, as Spark does | The import still reads only footers | Two keys can become one, and the manual promises that nothing is rounded |
| Refuse all INT96 | The same | It is Spark's default timestamp |
| **Read the column at import** | Exact, and the error comes before the table exists | One column of every such file passes through the server |

Whole microseconds at both bounds prove nothing about the values between, so nanosecond columns with statistics are read too.
The same check closes three siblings that also got in and then failed each read: nulls with no null count, bytes that are not
UTF-8, and overflowing milliseconds. It replaced a refusal as well: a narrowed column with no statistics is now read.

We meant to spare files that Spark wrote, since it has no nanoseconds. But Arrow reads INT96 as nanoseconds and lets 9999-12-31
overflow, so PyIceberg needs us to know the range anyway. The cost on a large import has not been measured. Reads are 512 KB
at a time, because 256 files are inspected at once and the usual scan's 32 MB would not fit a small heap.

## Times of day

Tables have no such type, and a new one would have reached keys, text, the writer and Iceberg. Refusing a second unit needs a
memory of the first that outlives compaction. So each table type has one unit: `int` is milliseconds and `long` microseconds.
That keeps what single-unit files in milliseconds and microseconds gave before. Files that were already imported keep their
old reading, by a revision in their binding, since their index entries hold the old numbers.

Arrow's durations have the same trap, with the unit only in Arrow's own schema note. Converting them would silently change what
every pandas file writes into an existing table, so they stay the stored number.

## The Julian calendar

Converting dates is easy. Converting times needs the writer's zone, which older Sparks do not record, and Java's old offsets for it.
A converted file could not be handed to Iceberg readers either. So a marked file is refused, but only if it has an early value:
most have none, and they import as before.

## Hidden files

`_batch=2/` was skipped like `_temporary/`. Taking every hidden name would import unfinished work, and skipping them loses rows.
Names of known markers are skipped, partitions are taken, and any other hidden file is refused if it starts with Parquet's magic word.
The siblings were a link to nothing, a link whose target lies in another partition, and `_spark_metadata/`, which decides
which files of a stream are committed.

## Inferred types

`1.1` and `1.10` are one double. Making every fraction text would spoil prices, and looking for an actual collision would miss
the one in tomorrow's file. So a key with a fraction is always text, and another column is text if it has a padded fraction beside
one of another width. Long JSON numbers cannot become text, which needs quotes, so they get a decimal.

## A request id that was used before

"Was this id known?" is the wrong question: a client's own retry after a lost reply would hear that its rows were left out.
The sequencer instead asks the ledger whether these very parts and files were committed at that instant. Another server could
answer that only after a read of the log, on every forwarded commit.
