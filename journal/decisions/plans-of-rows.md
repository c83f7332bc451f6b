# Plans that hold the rows, not the files

## The problem

SQL used an index only to choose files. A postcode is in most files, so it gained nothing: at full size one plan took 36 s and named
7,000 files for 7,159 rows. The server fetched those rows' keys itself, which tripled the median write. A range of days had no
statistics to prune by, and through an index it visited every match, 44 s on 210 million rows.

## How to tell a stock client about rows

| Option | Verdict |
| --- | --- |
| Byte ranges of row groups | Spark's files have one or few, so nearly all still match. Not built. |
| A position delete file for every row that does not match | `_file` and `_pos` stay right, but the client still opens and decodes every file. Not built. |
| A new file of the matching rows | Taken. Spark reads 0.5 MB in place of 8.6 GB. |

A client takes a column that a file lacks for null, without a word. So each doubt falls back to the real files: a metadata column, a name that
no schema has, a default value, a type that we hold differently. A request does not say which schema its client loaded, so a followed
table's copy has every column that the name has meant since the snapshot.

Spark leaves a filter that a partition decides to the plan, takes identity columns from the partition, and prunes joins by it. So one file with
a made-up partition gives wrong rows. An extra unpartitioned spec would be right, but would make Spark evaluate every partition filter of every
query. A followed table therefore gets one copy for each partition, from only the files of the source's own plan. With 32 partitions that
costs about 200 ms.

## Who does the work

The plan goes through the ordinary lookup, so it gains from covering indexes, and HTTP lookups gain from the workers. Only the fetch is handed out.
It needs nothing but immutable files, so a failure simply means that the server reads for itself and meets the real error. Checking liveness
on workers too would need the tail settled before every large lookup. Having each worker write its own file would spare the server the
encoding, at the price of a file for each task. Neither was built. The server still spends about 0.6 s of the 9 CPU seconds that 3,000 whole rows take.

The first run took 39 s for every plan. I guessed at starved workers, and raising their priority changed nothing. A thread dump showed
the quick lane's old limit of 100 requests a second, which [isolation](isolation.md) has since replaced. I took the matter for closed, having measured at one commit a second.
At seven, the new limits of background work were as bad. So these reads got none, as on a server, and [later](passing-the-failover-check.md) only the loose one. Lookups of 10,000 rows, two a second,
on 40 million rows with two servers of four cores (`bench lookup --windows postcodes`), one run each on a busy machine:

| Rows are fetched by | p50 | p99 | The servers' CPU for each |
| --- | --- | --- | --- |
| The servers | 2.3 s | 58 s | 3.2 s |
| Workers, as background work (seven lookups of the warm-up) | 45 s | 49 s | |
| Workers, with no limits | 0.40 s | 0.77 s | 0.4 s |

What that does to the latency of commits was not measured.

One row of a Spark file costs about 3 ms, mostly for a page of ids (800 KB) and the postcode's dictionary (1 MB). `GROUP BY status` needs neither. An equality
gives the postcode itself, and settling first spares the key. Its plan reads 25 MB where the whole rows take 1,380 MB. The two were not measured apart.

## Rows or files

I first set one match in 4,096 rows, from 3 ms for a fetch against an assumed 0.4 µs for a scanned row. Both were wrong in the same direction. Iceberg decodes each
file's dictionary into a tree before it reads a row, so a scan for a postcode costs about 1 µs a row. And matches denser than one in 20,000 share their pages.
A week of a common postcode, with one match in 2,100, stayed at whole files, and was no faster than the plain table. With the rule now at one in 1,024 it is over seven times as fast. The point at which the two are level was not measured.

## Statistics

| Option | Verdict |
| --- | --- |
| In the commit and the state | 229,000 files of 30 columns would multiply every checkpoint, and old files would still need a job. |
| Only in each server's memory | Every restart reads every footer. |
| An object for each 256 file ids, made by the first plan | Taken. Reading a footer costs less than what the client would do with that file. |

Bounds and copies are users' values that no record names. Each name says what it came from: an instant, or a range of ids and how many files were
in it. Files only ever leave a closed range, so cleanup judges both from any state. A writer looks at a fresh state after its put, since a purge may have passed meanwhile.

## Trust in the figures

No quiet machine was free. The load average was between 15 and 70, so CPU seconds and bytes say more than times. The Spark lines for postcodes
were taken while workers' reads still had limits, all but the week's. In that run PyIceberg's whole rows gained only 3 and 4 times.
The plain table is not compacted, and its ingested files have no statistics, which adds up to 3% to its rows.

## What is left

Own tables have no partitions, so Spark scans a new range of whole days more slowly ([why](scans-of-days.md)). Whole rows from large pages cost the workers 16% of the bytes that Spark would read, unless the index covers them.

The simulation has no Iceberg client. It checks the engine's part of a plan against the model, and finds its four mutations within eight seeds.
It caught a copy through an index's first columns that no other test had.
