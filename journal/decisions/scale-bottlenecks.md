# What broke as tables, commits and workers grew

Everything here was found on one machine, most of it while other work overloaded it. That hid small effects, but it made anything
that grew with the square of something show early. [separate-machines.md](separate-machines.md) goes on from there. Current figures
are in [the runs of release 0.1](../runs/scale-0.1.md).

## Settling read every commit once for every four files

**Seen:** on 200 million rows the first round of settling was unfinished after seven minutes, with 24 million keys in the
tail. Workers used half a core each, MinIO all four of its own. Thread dumps showed every task reading key sets.

**Cause:** a hash hit must be confirmed against the real key. Hits were confirmed for each group of 512,000 rows, and a
group's hits are spread over nearly all commits. A round therefore cost up to (rows / 512,000) x (parts in the tail) small
reads, and a late round made the next one dearer.

| Option | Reads, by arithmetic, for 200 million rows and 4,400 parts | Verdict |
| --- | --- | --- |
| As it was | up to 1.7 million | 144,000 were counted on one worker of four before the run was stopped |
| Confirm for each 512,000 *hits* | up to 110,000: tasks x parts | Taken. The same job then kept its tail at 1.6 million keys, though with twice the cores for MinIO. |
| Keep the key sets in the worker's cache | 4,400 a worker | Added afterwards, for small key sets |
| Trust a longer hash | none | Not built: a collision would delete a live row |

The first guess was wrong: lookups had saturated the store at the same time, and settling seemed merely starved. It stayed
stuck after they had ended.

## Queued tasks each held their own copy of the commit list

Found by reading, not by a failure. A task was encoded when it was queued, and each settling task names all the commits of
its round. For 240,000 files that is 3,750 tasks of some 0.8 MB: 3 GB in the sequencer's heap. Tasks are now encoded when
they are leased, outside the board's lock. The bytes still cross the network; naming the list by one stored object would
avoid that, and was not built.

A round was also bounded only by its keys, so a backlog of 576,000 commits of ten keys made one round, named in full by each
of 3,200 tasks. A round now takes at most 20,000 commits.

## A restarted server took requests that it could not answer

With 816,000 files the checkpoint is 92 MB. A restarted server answered `/health` after 4 s and then held requests for
16 s while it loaded. It now gives 503 until its tables are loaded, so clients go elsewhere. The wait is capped at 30 s: the
history check, with a checkpoint every 20 slots, showed starts of up to 36 s, probably because the log was trimmed as fast as
the new server read it. [restarting-under-load.md](restarting-under-load.md) has what a backlog of writers does to a start.

## One thread decoded the checkpoint

Half the samples of a restart's profile were in decoding the checkpoint, and a fifth in replaying the log after it. No method stood
out: it is Jackson building 2.5 million records on a cold JVM.

| Option | Verdict |
| --- | --- |
| Each thread parses the whole stream, and skips what is not its share | Keeps the format, but every thread still decompresses and tokenizes all of it. Not built. |
| Restart points inside the old stream | Smile refers back to earlier field names, so it cannot be entered in the middle. |
| Slices of 20,000 entries, each a stream of its own | Taken, as version 2. A smaller table is still written as version 1, so the first release can read it. |

On a table of a quarter of the size, on a busy machine, a restart went from 9.3-10.0 s to 4.2-5.0 s. At full size it took 5.0 s on quieter cores, against 22 s before on busy ones. The checkpoint shrank from 23.1 to
20.6 MB, since a list needs no keys. Decoded files and snapshots also share one empty map now, where each had its own.

## The board's work grew with the square of the workers

Found by reading. Every poll and every report visited every worker's seat under the board's lock. Both now fill only their own seat, and
a review four times a second visits the rest. The gain was not measured alone.

## A throttled build waited for files that had expired

It paid its rate limit for the rows that a piece had when the work was divided. It now pays for those that are left.

## A slow task's copy could be slow too

With 300 workers, ten of them on a store with 500 ms a request, sorting took 12 s and merging 32 s. A slow task was run at
most twice, so nothing rescued one whose copy also went to a slow worker. Up to three copies now run. That this caused the
32 s is likely but was not shown: the machine was too busy for a fair comparison.

## An import lost its table

Reading 256 footers at a time, which S3 needs, made the import of 240,000 files from a folder take 37 and 40 s where it had taken 15. Thread dumps showed
both servers decoding footers, and their logs two takeovers. A folder's reads hardly wait, so 256 threads computed at once on 8 cores, the pings went unanswered, and
the client repeated the import on the successor. A folder now gets eight threads, and the import took 12 s. From MinIO the 256 keep a server of 4 cores 90% busy. That was
run with one server only, so whether it can lose its table too is not known.

## A verification under a long tail

**Seen:** `scale.sh rolling` failed once. One verification of 48 million rows took 61 s, and the other index's, which waited for the same server's memory, ran
out of patience. Another of 42 million rows, with 15 million unsettled keys, took 38 s. With a short tail 66 million rows took 9 to 12 s on that machine.

**Cause,** by reading: tables of that size were verified on the server, which confirms each group of 128 files against the keys of nearly every unsettled commit, and
keeps none of them. Workers keep the tail's packed keys for all their tasks.

| Option | Verdict |
| --- | --- |
| Let the server keep the packed keys too | Hundreds of MB in the heap that lookups use, and outside what admission counts. Not built. |
| Verify the benchmark's indexes in turn | Hides the wait, and leaves the minute |
| Count an unsettled key as 16 rows when choosing who verifies | Taken (fae187c). Four runs of the same job then verified in 7 to 11 s, but on a faster machine and with 40 million rows. |

## The benchmark was the bottleneck, three times

- The first six-hour build in miniature asked for 200 commits a second through the JDK's HTTP client, on 8 cores shared with
  the cluster at a load average of 200 to 300. The writers fell minutes behind (write p99 281 s), so the build overlapped only
  122,000 commits. Both indexes were exact all the same. With Apache's blocking client, 14 cores and half the load,
  267 commits a second had a p50 of 9 ms.
- A thousand workers in one process shared one connection pool. 3,300 threads queued for its lock, no heartbeat got through,
  and the servers forgot all of them. Each now has its own, as separate machines would.
- With all writers due in one second, the write p99 was 0.9 and 3.1 s on virtual machines. The collector's log had 224 lines on allocation stalls in the writers' process, whose heap
  was growing. With their heap and the servers' touched at the start it was 76 ms.

The first of these also showed that "rows sorted twice" was measured wrongly. It was compared with the rows at the plan, but
a long build skips files that expire first, which hid all repeated work. It is now compared with the rows that were recorded
as sorted.

## Not fixed

- After a restart a server loads the whole tail before it answers lookups. With some 25 million unsettled keys and 200 lookups
  a second, their p50 was 2.4 s in the five seconds that were timed.
- At 267 commits a second, merging lagged just after all nodes had been killed: 83 and 127 runs when the build ended, and
  6 and 7 a minute later.
