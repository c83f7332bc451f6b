# Estimates against builds

The size comes from a sample of 131,072 rows at 16 places, which is encoded whole and with each key once. The time is a sum of constants for each entry, key byte, index byte and file, divided by the workers' slots.
Timing the sample was rejected unbuilt, since a server's cold code says little of a worker's.

The constants were fitted, in three tries, to builds on a narrow table of 30 million rows with UUIDs. The first two had no cost for the index's bytes, and were up to 3.9 times too high for a column of few values.
The table below is of another seed, with prefixed ids: 18 million narrow rows, and 400,000 wide ones. Each is one run of one server and one worker, which shared three cores of a busy machine with MinIO. Each cell is the estimate, and then the build.

| Table | Index | MB | Seconds, folder | Seconds, MinIO |
| --- | --- | ---: | ---: | ---: |
| Narrow | Postcode, the worker's first build | 48, 53 | **0.9, 2.3** | 2.2, 3.5 |
| | Id, hash | 117, 119 | 1.5, 1.8 | 3.3, 3.8 |
| | Id, sorted | 122, 122 | **1.5, 3.4** | 3.4, 5.4 |
| | Status | 12, 12 | 0.6, 0.9 | 1.7, 1.1 |
| | Time | 69, 84 | 1.0, 1.5 | 2.4, 2.7 |
| | Postcode and time | 151, 140 | 1.7, 3.0 | 3.6, 5.1 |
| | Postcode, covering two columns | 100, 80 | 2.9, 4.2 | 5.9, 6.1 |
| Wide | Postcode | 1.9, 1.6 | 0.1, 0.1 | **0.8, 0.3** |
| | Id, hash | 2.6, 2.6 | 0.1, 0.1 | **0.9, 0.2** |

Every size is within 1.25 times. On 200 million rows, whose sample had no key twice, it was 483 MB for 683. Four of the 18 times, in bold, miss the factor of two, each by under 2 s. The requests were 1.5 to 4.6 times too many here, and 2.7 times too few on the 200 million rows.
An estimate took up to 0.5 s. No build on several machines, on a store that is its limit, or beside writers has been compared.
