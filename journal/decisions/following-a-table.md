# Following an Iceberg table

`import` took a frozen snapshot. Eight seconds after importing a table that Spark was streaming into, Spark counted 60 rows and Tidemark 26.
The only way on was to move every writer to our catalog and give up partitions and deletes. So a table can now mirror one that stays where it is.
Figures here are from a shared 32-core machine under a load of 15 to 60, so counts mean more than times.

## Deletes become deaths by address

| Option | Verdict |
| --- | --- |
| Keep the source's delete files, and apply them in each lookup | Not built. A lookup would read every equality delete of its partition, and a Flink job adds one for each checkpoint. We also cannot keep those files from being expired. |
| Give the table a record key, and put equality deletes in the tail | Not built. Their columns can differ from file to file, they hold for one partition, and a rewrite can put new files *before* them in sequence. |
| **Resolve every delete once, into our deletion vectors** | Chosen. Lookups, builds and verification needed no change at all. |

Resolving an equality delete reads the key columns of its partition, unless a ready index names the rows. The sequencer's server does that lookup
itself, for at most 500,000 keys, because it then uses the same code and caches as any lookup. A worker still confirms each row.

## A vector needs its instant before the record has one

Other jobs take instants all the time, so a worker cannot know which one its record will get.

| Option | Verdict |
| --- | --- |
| Record the files first and the deaths later | Between the two the table has rows that the source never had together. Every read would need a gate. |
| Stamp deaths with a snapshot's number, and translate in each read | Changes every reader of vectors, for one kind of table. |
| Guess the next instant, and do the work again on a miss | A build writes hundreds of records a second, so the guess would never hold. |
| **Let the record name an instant well ahead, and skip to it** | Chosen. Every state is whole. The price is that instants jump by a thousand or two. |

If the instant has passed, the record is refused and the lead grows tenfold. The mutation `follow-late-record` shows that the check is needed.

## What changed between two snapshots

Iceberg marks entries as added or deleted, but that only describes a child of the last snapshot, and only if its writer marks deletions. We take the
difference of the manifests that only one of the two lists has, which also serves for a rollback. If the old manifests are gone, or a removed delete
may bring a row back, the whole snapshot is compared with the table. A vector cannot bring a row back, so such a file gets a new id and is indexed again.

I took merged manifests to be small. They are not: every hundredth append merges up to 8 MB of them, which with no column statistics was all 240,000 entries.

| With 240,000 files and 7 snapshots a second | Full comparisons in a minute | Covered, p99 | CPU for a snapshot |
| --- | --- | --- | --- |
| Always read both sides (`f13e9fdf`) | 4 | 8.3 s | 99 ms |
| **If the counts show that a child removed nothing, read only its new entries** (`9254ca9c`) | 0 | 2.2 s | 37 ms |
| **And pay debt without waiting 400 ms to share a put**, since there are no commits to share with | 0 | 0.6 s | 36 ms |

With S3's latency added and 2,400 files, the last step took the p99 from 4.9 s to 2.1 s. The first of those two runs had twice the load on the machine.

## Footers

The manifests give each file's size and rows, so following could begin with no request for a data file. I kept the footers. They say whether a file has field ids
and which partition columns it lacks, and the ETag lets a read notice a replaced file, as for an import. The cost is two requests a file. With S3's latency and four
slots, 240,000 files took 91 s at 64 files in flight for a slot (`b69387bd`), and 32 s at 256. S3 itself allows a prefix about 5,500 reads a second, which would make it 87 s in one prefix.

## Fresh reads

Each read of the latest asks the sequencer, which shares one look at the catalog among all who asked before that look began. Letting each server look for itself
would multiply the catalog's load by the servers. Even so, two readers with no pause made 144 requests a second. Looks are now 20 ms apart, which gives 50 a second and took those readers'
median from 11 to 41 ms. (The first run had 240,000 files and deletes, the second 2,400 and none.) The catalog is somebody else's, so it comes first.

## Widened columns

An `int` and a `long` have different keys. Building the index again would leave lookups without it for minutes, so indexes on followed tables hold ints as longs and
decimals at 38 digits from the start. A float cannot be treated so, because a question about it must be rounded to a float first. That index is built again.

## Faults that the checks found

| Found by | Fault |
| --- | --- |
| The history check, in its first run | A new sequencer started its builds before its follower. A build met an expired file in between, and failed. The simulation missed it, because it does not switch threads there. |
| The simulation | A reader saw a file in a record whose put its sequencer was still waiting for. The sequencer knew no such file, so the reader got `damaged` in place of `expired`. |
| The simulation | A task names one file that it cannot read. A worker with a stale mount named a sound one each time, the expired one was never explained, and the build never ended. Now any such failure expires all that the source has. |
| The simulation | When cleanup outran three attempts in a row, reads called the source unreadable (409) where they should have said to try again (503). |

`follow-confirmed` passed 600 seeds, and I doubted the rule. It takes a sequencer that sleeps through a commit and its rollback. With that story added, seed 172 failed.
