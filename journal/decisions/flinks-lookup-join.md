# Flink's lookup join

A stream could be enriched only by loading the whole table into Flink's state. The goal was 20,000 rows a second for each task. A request for each row cannot reach that, so waiting keys share one `in` lookup.

## Choices

**The Java client, and JSON.** It already has failover and the resumption of a cut reply. The jar leaves out Parquet's and S3's libraries and has 7.5 MB. Arrow was not tried, since Flink took a quarter of a core beside the server's 2.5.

**The connector compares the keys itself.** Flink does not. So any index that finds a superset will do: one on some of the keys, or on `upper(x)`. Keys become canonical texts, where `-0` is `0`.
A text that is no UUID matches nothing, since the server would refuse its whole batch.

**Constants.** Flink hands over `status = 'lost'` as one more key. An index on `status` would then seem to fit, and each batch would read every lost parcel. The source accepts filters only to learn which keys are constants.

**Exact types.** `TIMESTAMP(3)` for microseconds would make unequal keys equal, so planning names the type to declare. There is no cache, since a row must see earlier commits.

## A race in taking results

The random joins passed with three seeds on 4 threads, and failed on 16 inside Flink's `MapDataSerializer`. When a join has a filter or projection of its own, Flink copies each result on the completing thread, with one serializer for the task.
By its reused buffers that could also have mixed two rows' maps in silence. A lock around completing is not enough: if the answer beats Flink's `whenComplete`, the callback runs on the task's thread. So the future itself locks around the callback.

## Speed

`interop/bench flink` has 10 million rows, three quarters of the keys uniform, and checks every row. Flink, a server and a worker shared three cores of a busy machine. Each range is over the turns of one run, in thousands of rows a second, before that lock was added.

| Server | Batches at once, and keys in each | Folder | With S3's latency |
| --- | --- | ---: | ---: |
| Decodes whole blocks | 4 of 4,096 | 14.0 to 15.1, two runs | 8.5 to 8.8 |
| | 16 of 256 | | 8.6 to 9.9 |
| | 32 of 64 | | 9.3 to 9.9 |
| Decodes only the wanted entries | 4 of 4,096 | 22.5 to 23.9 | 8.6 to 9.3 |
| | 16 of 256 | 17.2 to 21.0 | 11.4 to 11.7 |
| Also its other gains of the same day, such as filters of runs | **16 of 1,024** | 21.8 to 27.5 | 22.1 to 26.8; 14.4 to 18.8 in a run of the first 320,000 rows |
| The same, with Flink's default of 100 waiting rows | | 7.5 to 8.0 | |

With the lock, two runs on a folder gave **17.9 to 22.5**, and only the first turn of each was under 20. Taking the lock once for a batch gave 19.2 to 22.1 and was not kept. The machine was busier by then, so what the lock costs is not known.

I expected the batching to decide the rate, and it hardly did. At first 84% of the server's samples were in decoding a block for one key, about 170 µs a row. The server's CPU is still the limit, at about 100 µs a row, so it takes two of its cores to feed a task.
The index of this benchmark fits the server's memory. By reasoning, one that is cached nowhere is bound by 256 reads at once, or 8,500 keys a second at 30 ms.
A connector cannot raise Flink's limit of waiting rows, so the manual's example sets it.

## 300 million rows, and Flink's default

These runs had a folder and ten cores, and every row was right. With Flink's default of 100 waiting rows, three turns gave **7.4 to 7.8** thousand rows a second, while the server used one core.
That is 130 µs a key, or 13 ms for each 100, where the goal allows 5 ms.

I guessed that smaller batches would spread the work over cores. Batches of 16 keys gave 6.8 to 7.2.
Batches of an eighth of the waiting keys, and at least 16, gave 10.0 and 12.7 in two shorter turns while Spark wrote a table on the same cores. With the cores to itself that rule gave **31.2 to 36.5** in one run, and 57.1 to 78.1 with 10,000 waiting rows.
At 100 rows the two rules should make the same batches, so their difference is unexplained. The runs were 40 minutes apart and not by turns. The rule is in the release.
