# Maintenance at two sizes, releases 0.2 and 0.3

Both pairs of runs had eight MinIOs of 2 cores, one server and two workers of 8, on different days. Every answer was right. [The manual](figures-before-0.5.md#settling-and-other-maintenance) has the later pair, of `a27b617e`.

| Release 0.2.0, 420 s after 90 s of warming | 300 million | 3 billion |
| --- | ---: | ---: |
| Store bytes for each key | 866 | 1,543 |
| Requests for 1,000 keys | 2.0 | 5.0 |
| CPU for each key, µs | 16 | 37 |
| Most unsettled keys, millions | 0.5 | 9.0 |
| Index reads for a key lookup | 3.9 | 2.7 |
| Cold key lookups at 200 a second: p50 and p99, ms | 256 and 2,550 | 10,800 and 24,900 |
| Counting a postcode: rows; data reads; p50, ms | 3,060; 260; 1,660 | 4,540; 4; 1,540 |

That pair had no costs by job, so its growth of 1.8 to 2.5 times could not be explained. The later pair suggests that much of it was work that is done once. In its 150 s of warming at 3 billion rows, copying the key index took 19.7 GB
and counting duplicates 21 GB. The later lookups also came at half the rate, so the two pairs' latencies do not compare.

| `a27b617e`, for each key | Bytes at 300 million | At 3 billion | µs at 300 million | At 3 billion |
| --- | ---: | ---: | ---: | ---: |
| Shuffling keys | 49 | 49 | 0.68 | 0.59 |
| Probing, with new copies of the index | 61 | 62 | 3.04 | 4.52 |
| Merging and folding deletes | 80 | 77 | 0.94 | 0.79 |
| Compaction | 86 | 96 | 1.71 | 1.76 |
| Merging runs | 88 | 89 | 0.85 | 0.76 |
| The server | 50 | 49 | 2.82 | 2.87 |
| The workers' collector and compiler | | | 1.49 | 0.36 |

Only probing grows, by half. The total hides that, because the smaller table's workers were younger and still compiling. Without that last line the standing CPU grows by 12%.
Four minutes hold no merge of the largest runs and no fold of an imported file, which come rarely.
