# Settling by key

This replaces the design in [settling.md](settling.md). [The manual](../../docs/architecture.md#live-rows) says how it works, and
[its performance page](../runs/figures-before-0.5.md#settling-and-other-maintenance) has the current figures.

## The problem

At 30 billion rows, a round of 20 million keys read 290 GB in 1.1 million requests, and held 32 cores for three minutes. That is 14,500 bytes and 290 µs for each key.
The cause was that everything was divided by file. A round read all of every run of the key index, because its keys fall everywhere. It then fetched a page of keys for
each hit, and rewrote a whole vector for each file that had one. Rounds were dear, so they were rare, so the tail was long, so a count had to fetch the key of every match.

## The roofline

| For each upserted key | Least |
| --- | --- |
| Read the key from its commit | 45 bytes, in a share of one request |
| Find its old row | One index block. That is about 100 µs of a local disk's time and a few µs of CPU, or one request to the store |
| Record the death | About 30 bytes, rewritten once for each level of the log |
| Keep the indexes merged, and compact small files | Several hundred bytes, whatever settling does |

At 60,000 keys a second, a request for each key is $62,000 a month on S3. So the probe must be local, and nothing else may cost a request a key. The second rule decided how hits are confirmed.

## Confirming a hash

The index keeps 48 bits. With 30 billion rows, one new key in 9,400 hits some other key's entry, so a hit cannot be believed.

| Option | Measured | Verdict |
| --- | --- | --- |
| Fetch each hit's key in its round (`fb0061b6`) | 4,300 bytes, 8.0 requests for 1,000 keys, 30 µs | Lost, already at 100 million rows, where a round's hits still share pages. At 30 billion each has a page of its own. |
| Keep the key in the index: the sorted layout | 19.9 bytes a row against 6.5. Its build took 26 and 36 core-seconds against 7 and 11, on 50 million rows. | Lost. It triples the main job and the workers' disks. Settling through it was not built. |
| A hash of 128 bits in the index | Not built: 16.5 bytes a row by arithmetic | It would need every existing index built again. |
| **Log the hit as unconfirmed, with a digest of the key** | 1,205 bytes, 2.6 requests for 1,000 keys, 21 µs | Taken |

The first and last rows are `bench upkeep --minio --rows 100000000`, one run each of 65 and 125 s on a busy machine. They count everything that the nodes do.

The last wins because most unconfirmed rows are never asked about until their file is folded, and a fold confirms hundreds with one read of the key column. A lookup that returns rows
reads their keys anyway. Only a count pays extra: 30 data reads for 7,400 rows, against 7 when every hit was fetched. The digest is SHA-256 cut to 128 bits, since keys are users' text and
a fast hash can be made to collide. It is the one place where an answer rests on a hash.

The table on the performance page predates `1b1e8bdd`, which changes how a backlog is worked off.

## Smaller choices

These were argued and not measured against each other.

- **A worker keeps one contiguous range of hashes.** A run is sorted by hash, so that is one stretch of each run, and the stored format did not change. Indexes of 0.1.0 serve as they are.
- **Ranges grow with the root of the rows,** up to 32. A round is dealt from every commit to every range, so its requests grow with the ranges.
- **A copy is bought after it has been rented.** A worker probes in the store until that has cost as much as copying. A quiet table is never copied.
- **A hot key has a floor.** Without one, each round logged all of that key's old versions again, which is quadratic.
- **Compaction carries deaths over to its output.** The old rule held the tail until a compaction ended, so one slow rewrite kept every server's memory full.
- **A round is one record.** Recording each task had left files settled to different instants, which once made the count of duplicates report 8 for 4.

## Wrong guesses

**"Rounds are short now, so takeovers no longer matter."** The first failover check on this design failed, with 64 to 98 million keys unsettled and lookups turned away. The history check failed
the same way on tiny tables. No answer was wrong. We found four causes, and each fed the others.

1. Workers' parts of large lookups shared a lane and a request limit with settling. They now have their own.
2. A round took the whole backlog, was lost at the next takeover, and the next try was longer. A round through the index now takes at most 5 million keys. A term's first takes at most half a task, and each success doubles that.
3. The limit that protects commits was lifted only at 60 million keys, which a small heap never reaches before it refuses reads. It is now lifted at one longest round, or half the tail's memory.
   With this and the small first round, the history check's longest tail went from 9,049 keys to 1,007. We did not measure the two apart.
4. A table of 20 million rows was thought too small for a key index, but at tenfold ingest it read all its keys again and again. Unsettled keys now count towards the threshold, at 12 rows each.

**"That was all."** The second failover run, on `1b08900d`, had 222 million keys unsettled after 460 s of faults. Timing each step of a round on one busy machine showed why: a small table had one range,
so one worker did all the probing, 7 to 18 s for 2.5 million keys, while the others idled. Each of up to 141 small runs was also searched once for every key. In `1b1e8bdd` a backlog adds ranges, a run with
many probes for each page is merged with them in one pass, and workers do not stand still while settling is behind. A sequencer also keeps its table when one upload store of several is slow and passes the probe: it had
given it up 32 times in that run. Together these left 164 million after 440 s. None of the four was measured by itself. **The check still fails**: see [failover at peak load](failover-at-peak-load.md#with-settling-by-key).

**"A file's settled instant only rises."** A file that had been unreadable lowered the table's figure, and a loop that waited for it never ended. The simulation hung on it.

**"Tiny `task_rows` only makes more tasks."** Dealing is tasks times ranges, and the tests' tiny setting made that quadratic. Tasks now grow with the round.
