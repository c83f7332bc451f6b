# Getting to 5,000 lookups a second

Every answer was right from the first run. Speed took these steps, each found by a profile or a failed run.
[the runs of release 0.1](../runs/lookups-0.1.md) has the final figures, and
[cold-lookups.md](cold-lookups.md) the work on distant and small stores.

| Seen | Cause | Change |
| --- | --- | --- |
| 5.0 ms of CPU a lookup | 76% was unpacking the dictionary ids of 20,000-row pages, to use one | Step over the runs to that one id. With smaller pages from our writer as well, 1.6 ms. |
| Up to 15% of lookups read a straggler's file | Debt lasts a moment, but every lookup in that moment decoded the file | Keep a small debt file's sorted hashes |
| p50 of 30 s on a 4-core MinIO | Each large answer had its own 32 threads, and the log's reads queued behind them | One bound on extra threads for a table's lookups |
| p50 of 200 ms at 5,000 a second, 2.7 ms at 2,500 | Probably the JDK's HTTP client, whose one thread carries every call | Apache's blocking client: p50 1.0 ms |

The last cause is inferred, not proved: the hot-key shortcut of [the-tail.md](the-tail.md) landed between the two runs too.

## Address order

Answers come by (file, position), not by value. Paging needs an order that survives merges between pages, and runs do not
list their files in id order, so a merge of runs by (value, address) would have to sort anyway. Address order also fetches
each file once, removes duplicates for nothing, and lets a reader that loses an object go on from its last row. Its cost is
that a large answer passes over the index once for each window of addresses, which is why blocks that name only unwanted
files are skipped.

## Routing reads, not lookups

More servers should mean more cache. Sending each *lookup* to a server by its key would divide the index, but keys are
spread evenly over the data files, which are five times larger, so every server would still cache all of those. It would also
need a clever client. Sending each *read* to the keeper of its object divides both, for any client, at the cost of a hop.
Only this one was built. On MinIO it leaves 1.1 requests a lookup for uniform keys, against 10.1 reads on a folder, and a
lookup takes 2.5 ms of CPU against 0.9.

A keeper never waits for the store on an asker's behalf. If it did, a slow store could not be told from a frozen keeper.

## The stall every four seconds

The p99 on a billion rows was 13 to 20 ms, all of it from one second in four. We suspected the servers' collector,
checkpoints, stragglers' files and the host. Logs of collections and safepoints from every process settled it in one run: the
*benchmark's* JVM, on the default G1, paused for 25 to 36 ms every 3.8 s, and an open loop charges that to the lookups that
fall due. `bench` now runs on ZGC. The servers already did, and should: on 100 million rows at 5,000 a second, two windows
had a p99 of 3.7 and 4.6 ms with ZGC, and 6.8 and 15.1 with G1.

| One billion rows, one machine, one after the other | Three windows of mixed keys | Uniform keys | Beside postcodes |
| --- | ---: | ---: | ---: |
| p99 at `dcafee3` | 32, 46, 35 | 62 | 37 |
| With the benchmark on ZGC, and the changes below | 4.3, 3.8, 5.4 | 5.0 | 8.5 |

So most of this gain is a better measurement, not a faster product. A user's client on G1 will see its own pauses too.

## A postcode's first row

It took up to 132 ms. Two causes were found by reading, and removed together: at most 62 ms.

- The first window kept 65,536 addresses, so it sorted twice that many, several times, before any fetch. It now keeps 2,048.
- Rows were sent once 20 ms had passed *and the next row had come*. If two batches were done in 19 ms, the first row waited
  for the third, of 512 files. Sending the first 16 rows of every answer at once was wrong: `DamageTest` showed that a small
  answer could then no longer report damage by its status. Only an answer with over 512 candidates is sent early.

## As built

A lookup of record keys asks the tail first, which gives it three shortcuts.

| When | Then |
| --- | --- |
| The tail has the key's last write | That is the only candidate, and no run is read. |
| It does not | Runs and debt that hold only unsettled commits are left out. |
| One key has several candidates | The highest from an upserting commit displaces all lower ones, once its key is confirmed. So a hot key stays cheap. |

### Large answers

A lookup holds at most 2 million addresses (32 MB) and three batches of about 8 MB of stored rows, whatever the size of
its answer. In index order it holds about 12 MB of entries in place of the addresses. The first batch is 32 rows, so the first row does not wait for the rest; with over 512 candidates it is sent at once. All the lookups of a table share one
bound on extra threads, and each always has its own thread, so a large answer slows point lookups but cannot block them.

**Workers fetch the rows** of a batch that lies in 64 pages or more (`--set spread_pages=`), counting 1,024 rows as a page. The server keeps the
search of the index and the check of liveness. A file always goes to the same worker, whose cache then has its footer, and each worker takes one
task of a table's reads at a time, beside its slots. The server fetches the rows itself if there is no worker, or if a task fails, waits 20 s or runs 20 s.

A scan with a `limit` of up to 1,000 fetches its rows by position, and checks only their keys against the tail.

### Caches

| Cache | Holds | Budget |
| --- | --- | --- |
| Memory | Small runs, run directories and blocks, footers, page indexes, dictionaries, vectors, key sets, and Bloom filters of the smaller hash runs that lookups often read | `--cache-mib` |
| Disk, on an S3 store only | Blocks of 1 MiB of data files, their footers included, and of large runs | `--disk-cache-mib`, in `--dir` |

The servers' disk caches add up. Each object is kept by one server, chosen by rendezvous hashing, and the others ask that
one. A keeper answers from its disk or reports a miss at once; the asker then reads just the pages that it needs from
the store, and the keeper fetches the block in the background once it has [missed it four times](../runs/lookups-and-builds-0.3.md#cold-key-lookups). A keeper that is silent for 250 ms is left out until it
answers a probe. The disk is not trusted: checksums stay in memory, and a server starts with an empty cache.

Asking a keeper costs about as much CPU as the rest of a lookup. So a server copies a block that it has asked for eight times within
a short while: before it has asked for other blocks that would fill half its cache. Lookups are fastest when what they read fits each server's disk.

A hash run gets a filter, of 2 bytes an entry, after four lookups and one more for every 32,768 entries, unless that would take over a quarter of `--cache-mib`.

A server that starts loads the tail and the directories of large runs before it answers, for at most 3 s. It keeps them
up to date for 15 minutes after a table's last lookup, which costs it one request for each part committed.

### Under overload

At most two lookups of one value for each core compute at once. The others wait their turn, and one that waits for the network gives its turn away.
This leaves CPU for commits and for the JVM's compiler, so a server that starts under load becomes fast.

A starting server first loads the tail, and then rehearses lookups for 2 s. Until then it answers 503 and takes over no table. It allows that
15 s while other servers sequence its tables, and otherwise 3 s, with one lookup on each index.
