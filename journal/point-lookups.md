# Getting to 5,000 lookups a second

Every answer was right from the first run. Speed took these steps, each found by a profile or a failed run.
[docs/performance/lookups.md](../docs/performance/lookups.md) has the final figures.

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

## Not done

- **Cold lookups miss 500 ms** (716). Starting the lookup while the log's end is being confirmed would take two or three of
  its requests off the chain. But the work must be redone if a commit has arrived, and doubling a cold server's reads makes
  the next point worse.
- **A cold start at a high rate collapses on MinIO**: 625 key lookups and 2 postcode lookups a second gave a p50 of 20 s, since the
  cache's fills queue behind the lookups that need them. The limit on requests in progress bounds memory, but not this.
- **`count` fetches keys** under ingest, because only a row's key can say whether the tail supersedes it.
