# What entries cost a write

## Problem

[Yielding](steering-the-pace.md) can't remove what merely having two indexes adds to a write. With writers on 2 cores that was 1 to 2.4 ms at the median,
and up to 6.7 ms of a p99 of 38, so it could use up most of the promised 20%.

The figures come from a throw-away loop with the shape of `ingest.sh`: writers on 2 cores, the server and worker on 4, MinIO on 2. Two small tables, one with both indexes ready,
took 40 writes each in turn, and every phase of a write was timed. Most runs had 6.7 writes a second, and some twice that. The machines were shared, and the same code's median
ranged from 16 to 43 ms, so **only figures of one run compare**. Rival designs were therefore drawn at random, write by write.

## It was CPU, on whichever thread

Entries were made beside the data file, so we had taken them to be nearly free. But the thread that makes them also compresses the key set, and the other core also serves the
deletes, the HTTP calls, the compiler and the collector. The indexes added 2 to 3 ms of CPU to that thread's 3.5 to 5, and in one write of ten it ended 2 to 5 ms after the file.

| Option | Result |
| --- | --- |
| The data file trails the sidecar by 2 MB of rows (5aca26d) | Alone it showed no gain: the indexes still added 1.9 to 2.3 ms at the median. With the next option, writes with indexes were 0.2 to 0.5 ms faster at the median in four runs of four, and those with none about as fast or faster. Kept. |
| **Readers sort a small part's entries (b18358d)** | Taken. The indexes' CPU in the writer fell from 2.7 ms to 1.1, and their bytes from 110 KB to about 75. |
| Put the sidecar before the file's size is known | 0.3 ms less at the median, and nothing in the tail. The file would have to vouch for the sidecar in some new way, since [the token can't be trusted](one-sidecar-for-each-part.md). Timed with that check switched off, and never committed. |
| Encode text keys straight into their buffer, or touch a batch first | At most 0.12 ms of 0.41. That loop waits for rows in the other core's cache. Not built. |
| No entries from writers, and workers cover the files | Not built. Lookups would read every new file directly. |

The key set already stores each record key's hash in row order, which is all that an unsorted hash run is. So that index now costs a small part nothing.

One run of 17 minutes for each store, at 9e5eff2, with about 1,550 writes in each of four groups. Pairs are no index / two indexes, in milliseconds:

| Narrow rows | p50 | p90 | p97 | p99 |
| --- | --- | --- | --- | --- |
| Folder, the writer sorts and the file does not trail | 23.9 / 24.8 | 34.4 / 34.6 | 41.8 / 41.6 | 46.1 / 47.5 |
| Folder, both changes | 23.5 / 24.3 | 33.0 / 33.1 | 41.0 / 41.1 | 45.6 / 45.1 |
| MinIO, the writer sorts and the file does not trail | 36.1 / 38.4 | 50.7 / 53.6 | 61.8 / 64.8 | 68.0 / 74.8 |
| MinIO, both changes | 36.0 / 37.0 | 51.1 / 52.3 | 61.0 / 62.5 | 70.0 / 70.4 |

That folder run shows no gain in what the indexes add: its machine's noise set the tail. In shorter runs on a folder the rise of the p97 was 8% and 17% at a445166, and 1 to 7% with both changes.
With wide rows, 300 to a commit, the medians were within 1% before and after, on MinIO and afterwards on a folder.

**The price** is about 0.6 ms for each run that a server or worker reads for the first time, and more while that code is cold. Key lookups seldom read such a run, since the tail stands in
for it, and their latencies did not differ beyond the noise. At five postcode lookups a second, nearly each meets a new run. Their median was 4.6 to 7.2 ms in seven runs, against 4.5 to 5.6 in six
with sorted entries. Three more runs, on an overloaded machine, are left out.

## Merges

- **A merge began just as a commit was being answered,** because its pin rides in that commit's batch. The reply's p90 was 3.8 ms for those commits and 1.8 for others.
  A job now waits 10 ms after such a pin (86d8ba0), and in the next run both were 0.85.
- **Merges read each commit's entries again,** in one request for each index. A MinIO of 2 cores collects garbage after every 190 MB that it allocates, for 30 to 100 ms, which hits about one write in a hundred. Two
  indexes raised its allocation from 3.4 MB a commit to 4.6. The sequencer has just read those bytes, so it now encloses them in the task (54f60d4), and the figure is 3.9.
  No gain in latency could be shown: with that commit and 2,100 writes a side, the p50 was 40.0 / 41.3 ms, the p90 54.0 / 57.8 and the p99 77.0 / 78.4.
  Its first version let waiting merges hold those bytes without limit, which 249fc8f mends.

## Cold code

We expected the writers to be compiling the code for entries after the first plan. The JVM's logs showed something else.

- The writers' burst of compiling, 67 methods in 3 s against 6, came with the benchmark's own polling of the build's status.
- The server loaded 165 classes, and four commits in 2 s waited 3 to 6 ms longer under the lock, most likely while Jackson made serializers for new kinds of record. A server now rehearses a
  build in memory (1c3106f), and loads about 25. Making only the serializers would have been shorter, but would have left the jobs' classes.
- A shorter warm-up in the writer failed: the first write with entries took 79 ms, as compiled code that had only seen long keys was thrown away. The likely cause is that a JVM takes no profiles
  while its compiler is far behind. With the parts a second apart, that write took 35 ms, among others of 25.

## What is left

About 0.8 ms at the median: encoding the postcodes (0.4 ms or more, mostly hidden), putting their bytes (0.2), checking them (0.1), and two more runs in the log's record (0.13).
The writers' own collections overlap about 1.5% of their writes and add 5 to 12 ms to those, so they set the p99, with indexes or without.
