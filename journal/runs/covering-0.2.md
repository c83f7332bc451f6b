# Covering indexes, release 0.2

The [narrow table](../../docs/performance.md#the-benchmarks) takes 31 bytes a row, and its key is a UUID as text. Its covering key index includes the postcode, status and time, and its covering postcode index the status and time.
All runs used 32 AMD EPYC vCPUs that ran nothing else, with a folder in memory as the store. Ranges are over two runs. Neither S3 nor followed tables have been timed.

## Lookups and commits

`bench/scripts/lookups.sh covering`, with and without `--covering`: 300 million rows under the standard ingest, on two servers of 4 vCPUs. Times are milliseconds, through the Java client, from when a request was due.

| | Plain indexes | Covering indexes |
| --- | ---: | ---: |
| Key lookup, 1,000 a second: p50 | 1.1 | 0.9 |
| p99 | 5.2 to 5.5 | 5.2 to 5.9 |
| A postcode of about 10,500 rows, 2 a second: p50 | Overloaded, at over 30,000 | 68 to 76 |
| p90, of 40 lookups | | 89 to 127 |
| Writing and committing 9,000 rows: p50 | 16 to 17 | 26 to 27 |
| The commit call alone: p50 | 3.0 | 3.0 to 3.6 |

No covered lookup fetched a row, so the files' writer and the rows' width do not enter into these times. One key lookup in 180, and one postcode in seven, scanned one new file that was still debt.
The goal of 100 ms for 10,000 rows is met at the median, and not by every lookup.

## Builds and the store

`tidemark bench build --quiet --rows 50000000 --cpus 0-15 --index ...`

| Index | Seconds | Core-seconds | Bytes a row |
| --- | ---: | ---: | ---: |
| Key | 0.6 | 8 | 6.5 |
| Key, covering | 3.2 to 3.3 | 46 | 36.0 |
| Postcode | 0.6 to 0.7 | 8 to 9 | 2.8 |
| Postcode, covering | 3.4 to 3.5 | 49 | 31.1 |
| Key of two columns, `hash` (`--key composite`) | 0.8 | 11 | 6.5 |
| Key of two columns, `sorted`, its default | 2.9 | 40 to 41 | 7.9 |

So a covering index takes about six times the work to build, and about as much space as its columns and the record key take in Parquet. At 300 million rows under ingest, both covering indexes together took 83 to 143 s, and both plain ones 9 to 18 s.

## A scan for a few rows

Beside 9.35 million unsettled keys and with no worker, `GET T/rows?limit=10` took 1.3 s the first time, which loads the tail, and then 12 to 20 ms. With a limit of 1,001, which checks whole files, it took 0.7 to 1.7 s. That was one run, on a busy machine.
