# What fuzzing the parsers found

`DamageTest` and `RunDamageTest` changed a few bytes and looked at the error. They counted no memory and compared no two ways of reading, and most stored formats had only a test that a flipped bit fails the checksum.

## The rig

`Fuzz` and `Damage` are in `format`'s tests, and `engine`'s tests compile them too. A trial runs on one thread, whose allocations the JVM counts. A read may allocate 24 MiB, and must answer or report damage. A trial that makes no progress for a minute is a hang.

- `Damage` changes one place. It can find an object's envelopes, go inside their zstd and make every checksum match again.
- `LooseFile` takes a Parquet file apart, so that a decompressed body, or one field of a header, an offset index or the footer, can change under right CRCs. It also writes valid oddities: every Snappy tag, copies from beyond 64 KiB, several zstd frames or gzip members, empty pages and padding.
- Scans, fetches with and without a map, and ranges of keys must agree with the sound file, or with each other where nothing can tell the truth. This comparison found the first four wrong answers. Looking only for exceptions would have found none.

```sh
bin/test --fast '*FuzzTest,SnappyDecoderTest' -Dfuzz.times=100 -Dfuzz.from=1000000
```

`-Dfuzz.files=FOLDER` gives other writers' files to `ParquetFuzzTest` and `SharedFilesTest`. There is no guidance by coverage.

## Counts

| Input | First runs: inputs | failed | Long run after those fixes: inputs | failed |
| --- | --- | --- | --- | --- |
| Damaged Parquet | 10,800 | 11 | 68,750 | 0 |
| The same from other writers | 3,000 | 0 | 130,000 | 1 |
| Parquet with page CRCs, damaged after its commit | | | 25,000 | 18 |
| Our own Parquet | 1,500 | 0 | 15,000 | 0 |
| Valid but odd Parquet | 1,000 | 0 | 15,000 | 0 |
| Snappy, against the library | 30,000 | 0 | 450,000 | 0 |
| Maps of pages | 4,000 | 655 | 100,000 | 15 |
| Packs of footers | 5,000 | 3,611 | 125,000 | 0 |
| Shards | 30,000 | 1,174 | 450,000 | 3 |
| Sidecars, key sets and unsorted shards | 20,000 | 0 | 150,000 | 0 |
| Deletion vectors and masks of rows | 20,000 | 0 | 300,000 | 0 |
| Logged deletes | 10,000 | 2,663 | 150,000 | 0 |
| Slots, checkpoints and their pages | 10,000 | about 280 | 40,000 | 1 |
| Runs of requests and of receipts | 6,000 | 0 | 60,000 | 0 |
| Messages | 50,000 | 0 | 500,000 | 0 |

The long run's failures are fixed too, but for two shards (see the end).

566 random valid files from pyarrow, DuckDB, Polars and fastparquet all read rightly. parquet-java was the judge of 556. It cannot read the other 10, so they were compared with the tables that pyarrow was given.

## Wrong answers

All five need another writer's file that has no digest. Parquet's CRC leaves out the page's header, so one flipped bit there can lower the page's count of rows, and every later row shifts.

1. A fetch did not count the rows of a chunk of up to 8 KB with no offset index. It now reads such a chunk to its end.
2. A scan that stopped early, or a range of keys, never came to the chunk's end, where the shift shows. `PageRows` now holds each page with a CRC to the offset index. That is one more read for a row group, and none for a scan of keys that takes the whole group. With no index it walks the headers. At first S3 was spared that, for its cost and its own checksums, but damage can be older than the upload. The walk now begins with the bytes that the scan has loaded, so a small file's scan makes 2 requests where it made 5. Only where a group's chosen columns exceed 32 MiB is the rest read again: a header at a time, or whole if it has small pages or lists. An index that disagrees only causes that walk, so a file whose index alone is wrong still scans. Refusing a page with bytes left over was the other option, but fastparquet pads its pages, and bit-packed ids hide up to seven rows.
3. A scan began a new row at an entry whose repetition level went on with the last, while fetches divided the rows by the levels. It now refuses.
4. A data page whose type had become that of an index page was passed over, while the walk over the headers counted its rows. That showed once in 10,000 further inputs, and is now damage.
5. The walk ended as soon as the counts reached the footer's. Where pages hold a power of two of rows, as pyarrow's can, one raised bit claims just the rows of the last pages, and a lookup gave another row's value. A checksummed page after the last row is now damage. Reading the code found this one.

## Memory and time

- Thrift, reading a page header from a stream, allocated what a damaged length said: 43 MiB for a file of a few kilobytes. Headers and offset indexes now go through `ThriftBytes`, as footers did.
- Every codec was allowed zstd's ratio of 32,768, so one bit made a Snappy page take 577 MiB. A page that claims over 8 MiB and over 32 times its stored size must now first yield an eighth of that as a stream. A ratio for each codec would have left zstd and Brotli as they were. LZ4 has no stream, and is held to its ratio of 255.
- Maps, packs of footers and runs' lists of files allocated by a stated count.
- The fields of Arrow's note can share their children, and 60 levels of that never ended. Reading the code found this one. Random changes did not.

## Stray exceptions

Maps, packs of footers, logged deletes, probes of hashes, merges, slots, checkpoints and their pages threw the JDK's exceptions at bytes whose checksums matched. Those count as `internal`, which is tried again. They now report damage, or are passed over where they are only a help. A page of files is decoded lazily, so it is held to the checksum in its name.

## Cost

A Snappy file of 200,000 rows with a list, from memory, by turns on two cores of a busy machine:

| | Before | After |
| --- | --- | --- |
| Keys, 3 runs | 5.71 to 5.82 ms | 5.74 to 5.79 ms |
| Scan of rows, 6 runs | 22.3 to 24.1 ms | 23.4 to 26.0 ms |
| One row of our own copy, 3 runs of 4 s | 128 to 132 µs | 131 to 139 µs |
| The same, 3 runs of 1.5 s | 118 to 132 µs | 128 to 176 µs |

## False alarms, and what is left

- The stored table `format-8` gives one other receipt from its slots than from its checkpoint. A deletion's name changed after that table was stored, within the unreleased level.
- An unknown version or field under a right checksum is taken for a later release's, as designed.
- A merge does not check that its input ascends. It names the input only if the disorder makes it fail. Otherwise the merged shard may be the one that is reported.
- Two damaged shards in 450,000 pass the cap. The first allocates 29 MiB, much of it for a block's fields.
- Packed files inside a slot, and the engine's small notes in Smile, are not checked beyond their checksum and their decoding. Messages are only decoded, and not handed to a server.

## The formats of 0.6.0

The query's JSON (`QueriesTest`), filters in SQL (`SqlFilterTest`) and variants (`VariantsTest`) came with their own fuzzing. The rest had none.

`StoredClustersFuzzTest` opens each table of the stored formats 11 to 14, and of the backup, from its entry in the catalog. It scans it, reads its sorted indexes and searches its markers, and notes every object that this touches. Each trial damages one of them, in all its copies.
So it reaches the catalog, fences, checkpoints, key sets, logged deletes, runs and markers, and it changes a term's slots inside their encryption. The catalog has no log, and a backup has no manifest but its checkpoints and its mark.

| Input | Inputs | Failed at first | After the fixes |
| --- | ---: | ---: | ---: |
| The objects of ten stored tables | 18,000 | 28 | 1 |
| The mark of a backup | 30,000 | 1 | 0 |
| Page tokens of scans and queries | 15,000 | 0 | 0 |
| Sidecars with ranks | 30,000 | 0 | not run again |

No damage that a checksum can see changed an answer. Every failure needed checksums that matched again, and was an error of the wrong kind. These four are now reported as damage:

- A catalog's entry whose id is no id gave "Invalid key", as if the request were at fault.
- A followed table's logged delete named a step that the table lacks.
- A slot gave a file a negative length of its footer.
- A backup's mark had no owner.

One is left. A checkpoint whose oldest instant lies after its latest makes each read ask for a repeat. Hash indexes are not probed here, since `RunFuzzTest` has their shards.

The long run also showed that `PartFuzzTest` left a scheduler's thread behind in each trial. At 30,000 trials that used up the machine's threads.
