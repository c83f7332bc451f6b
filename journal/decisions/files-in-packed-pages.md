# Files in packed pages

**The problem.** A file took 0.9 to 1.5 KB of every server's heap, each checkpoint wrote all files, and about 60 places walked them.
At 3 million followed files a cleanup took 52 s, a plan for one row 6 to 11 s, and a restart 59 s.

## Resident or faulted in

The last row was built. The figures of the other two are arithmetic, for 10 million files.

| Option | Heap | Trouble |
| --- | --- | --- |
| Pages that are read on demand | The cache | A miss is 30 ms under the lock, unless every record brings its files along. A cold lookup gains a round trip, and the state machine could fail. |
| Resident zstd blocks | About as below | One file costs the decompression of its block. |
| **Resident columns that are read in place** | About 50 bytes a file | A restart reads 500 MB, in 4,900 requests. |

A file is mostly its UUID and its ETag, so no encoding gets far below 40 bytes. Texts of one length with their slashes in the same places share a template, and keep
half a byte for each hex digit that differs. Prefix compression would have lost the common ending after the UUID, and needs a file's neighbours to decode it.

## Why packing is a record

I first meant each server to pack by itself, and a checkpoint to reuse what the one before it named. That loses data. A deposed sequencer's late checkpoint can
lack a page that it packed in another way, and its trim then deletes that page while the new sequencer writes a checkpoint that names it. A check after the write comes too late, and
writing all pages again in each term is a pass over the table. With `FilesPacked` in the log, every server has the same pages at each instant, and a page that has left never comes back.
A trim can then delete by any state at or before its checkpoint. The encoding happens off the lock, the policy can change with no feature level, and an old table moves over by ordinary records.

Two checkpoints share their pages, so the older cannot stand in for a damaged one. Hence the twins. Each checkpoint also reads one copy. At 10 million files that takes over a week to meet a given rotten copy.

The lists of files of large runs are pages too. They would have been 20 million numbers in each checkpoint.

## Figures

`tidemark bench files`, followed, with one index. Two servers and a worker shared 4 cores of a busy machine, on a folder. Each is one run, and no answer was wrong.
The files are hard links, so they share ETags and pack better than real ones. `FileBudgetsTest` has real-looking ones with two indexes, and holds them to 85 bytes.

| Files | 100,000 | 1 million | 10 million |
| --- | ---: | ---: | ---: |
| Heap over an empty server's, with caches, MB | 29 | 85 | 721 |
| Take-in, s | 4.4 | 25 | 431, beside compilers |
| Takeover, s | 1.4 | 1.4 | 1.3 |
| Restart of all servers, with their JVMs, s | 4.0 | 5.3 | 6.4 |
| Plan for one row, median ms | 80 | 89 | 229, then 70 |
| A server's first plan, s | 1.6 | 10 | 150, then 64 |
| Cleanup with its checkpoint, median ms | 26 | 38 | 244, then 55 |

The second figures are from one server on the same store, after three changes that the profile suggested. Listing the pages was 38% of a cleanup, and a search of every page for names that no outside file can have about 20%.
`Path.toUri` asks the disk whether a path is a folder, which was 40% of a plan. In the first plan, a search for 130,000 paths at once matched 6% of all files by their 21-bit hashes.

With no index, one server alone on 3 cores came back in 3.9 s at 10 million files, and two took 7.0 s. Most of that is the JVMs' start, so I left the loading of pages alone.

An own table of 2 million files had a median plan of 25 ms, a cleanup of 67 ms and a takeover of 1.5 s, beside compilers. Its repair made the sequencer change four times, so that now holds fewer files and threads. With no compiler beside it, it then took 51 s with no takeover. A load with manifests takes 70 s, and 21 s when repeated.
Reading the code showed that each Iceberg load of an own table with no key decoded all its files.

## Release 0.5.0

`tidemark bench files` at 750b2c5e, with two servers of 8 GiB and a worker on 4 cores of a busy machine. Each column is one run, and no answer was wrong. For lack of time, a patch of the benchmark that is not in the release left out the verification and the repair at 10 million.

| Files | Followed, 100,000 | Followed, 10 million | Own, 100,000 |
| --- | ---: | ---: | ---: |
| Heap over an empty server's, MB | 33 | 567 | 53 |
| Take-in; build, s | 5.9; 4.8 | 239; 288 | 12.7; 6.5 |
| Iceberg plan: the first, and the median and worst of nine more, ms | 479, 102, 409 | 737, 87, 499 | 150, 16, 173 |
| A connector's plan, likewise | 48, 15, 51 | 82, 22, 53 | |
| Cleanup with its checkpoint, likewise | 221, 30, 42 | 2,214, 52, 172 | 308, 36, 43 |
| Takeover, s | 1.4 | 1.4 | 1.5 |
| Restart of all servers, s | 4.9 | 7.9 | 4.6 |
| Answers checked | 45 | 44 | 36 |

The goals for a plan and a cleanup hold at the median only. An Iceberg plan of a followed table decodes a manifest of 10,000 entries, which a connector's does not. I did not profile the first cleanup, which took ten times the small table's.
The first plan had taken 64 s before [it stopped early and tried the likely manifest first](#the-first-plan) (07b8e151). The build read 35,000 files a second. Its take-in ended within five minutes, so this run does not show what 723db879 gains.

**An own table of 10 million files** ran once, shortly before 750b2c5e, on servers of 8 GiB. A plan took 9 ms, a takeover 1.5 s and a restart 5.7 s. The rest of that run's output was lost, with its heap and its cleanups.
There was no time to repeat it. A run of 2 million was refused, and rightly: I had given it the `--data` of the followed runs, whose files were by then an Iceberg table's.

**The restart misses 5 s.** The servers' logs divide it as follows.

| Seconds | Own, 100,000 | Followed, 10 million |
| --- | ---: | ---: |
| Until both servers are ready | About 2.8 | About 6.4 |
| From then until the answer | About 1.8 | About 1.5 |

So a small table leaves under half a second of the goal. Its first part is [the loading of classes](first-build.md#a-servers-start). The second fits the 1.5 s that `Announcer` waits for the leases of a panel none of whose nodes answers, which fresh reads rest on. I read that in the code, and did not trace it.
The large table adds over 3 s, in which both servers read every page and warm their caches on the same 4 cores. Meeting the goal would take pages that load on demand, or a wait that runs beside the loading. Neither was built.

## The first plan

It read every manifest for two reasons: to find those with the matching files, and to notice files that the table lacks. The second is the comparison's work, and lookups and the connectors' plans already rest on that.
So a plan now reads until it has found each of its files as often as the table has it. Sequence numbers and partition ranges only give the order, so a writer's wrong range costs time and no row.
Stopping early took hashes of 63 bits: with the 32 of before, one plan in 400 would have stopped at another file. A file that is not found still means the whole plan of the source.
At a million files, on 3 cores, the first plan fell from 10 s to 1.6 s. But the median of the next nine rose from 89 to 384 ms, since each that meets a new commit of 100,000 files reads its ten manifests.
Those have the same ranges, but the follower gave their files ids in their order. So a plan now first tries the manifest at the file's place, which a bisection of the ids and the list's counts give.
A profile then had 40% of the plans in a regular expression that tested each entry's path, which is now a loop.
Building the entry from the table's own record would need no manifest, but that has no partition values, statistics or first row id.

## Vectors

A page works out once which objects hold its vectors, and the worst of its files' deletes. Cleanup, the twins' check, folding and compaction ask that first, then the columns, and decode only what they take.
Pacing erasure needs the bytes of every deadline, so it adds those up from the columns, and decodes the files of the deadlines that cannot all wait.

## What still grows with the table

- Pacing erasure, and the question whether a run has entries to erase, read a few numbers of each file that has a vector.
- A plan of an own table whose filter has a path's column or a column with no index goes through all files, unless it also has the record key. Archiving receipts goes through the files in our own store.
- A source with neither sequence numbers nor partitions gives a first plan no order, so that reads half the manifests on average.
- The comparison with the source, the hourly search for stray page maps, and settling with no key index go through all files.
- A decoded file is garbage that used to be a reference. So `filesAt` and `retainedFiles` refuse a table that would not fit the heap unpacked, since their callers may keep what they take.
