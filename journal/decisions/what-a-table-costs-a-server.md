# What a table costs a server

This goes on from [resting tables](resting-tables.md) and [one owner for memory](one-owner-for-memory.md).

## The problem

Three things grew with the tables, and had no owner.

- **Threads.** Each table had about ten timers, and each timer began a thread. A silent catalog took a server with 170 busy tables from 412 threads to its limit of 1,024.
- **Memory.** Each source ever seen kept its parsed metadata, at 17 MiB for 14,400 snapshots.
- **Requests.** Nothing paced a catalog, and only 100 tables had an ETag.

## Rounds

`RoundQueue` holds the timers of all tables, and starts what is due on a few threads, the earliest first. A table has at most one round of each job in it, so that order is fair.
`Lifetime.timedBy` sends a component's loops through a queue, so `RecurringJob` and the follower's poll kept their form and lost their timers. It takes time and threads only from the `Scheduler`, so the simulation runs it as it is.

Only the chosen options were built.

| Question | Option | Outcome |
| --- | --- | --- |
| How many queues | One, as the review proposed | Cleanup waits for a merge's pin, and compaction for an index. With all runners held so, the round that they wait for never starts. A silent catalog would also stop every table's checkpoints. |
| | One for each kind, and one for each catalog | Chosen. Waits go in one direction between the kinds. |
| A round that takes hours | It keeps its place | A few paced builds, whose tables' digests wait for them, would end all cleanup. |
| | It leaves its place, with no limit | With no worker every table gets a thread again. |
| | It leaves its place after 10 s, up to a limit | Chosen |
| The main job | A build takes a place | It could wait behind other tables. |
| | Builds do not queue, and nor does a building table's indexing | Chosen. So threads do grow with the builds that run at once. |
| A thread that cannot start | Each caller undoes what it noted | There are dozens of such callers, and the next would forget. |
| | The scheduler keeps the work | Chosen. After 30 s the node exits as before, since all its threads may be waiting for that work. |
| Pacing a catalog | Fewer places | One place still makes hundreds of requests a second of a near catalog. |
| | Longer gaps for all its tables | Chosen. [The figures](../bugs/a-throttling-catalog-got-dearer-requests.md) |

A comparison with the source holds that source's head, so it does not wait in its queue. The next poll offers it again.

## Metadata

A source that is not in use is a version and a mark, of a few hundred bytes. `Sources.mark` asks the catalog whether that version stands. Resting tables use it, and so do the polls of an open table that is idle, or whose metadata did not fit `KeptMetadata`.
Every read still makes a whole look, and kept metadata serves only after the catalog has confirmed its version in that look.

Iceberg's clients take no condition and no allowance, so `MetadataLoad` reaches their HTTP client and their file access through the thread. A REST reply is charged as it streams in.
Raising the REST client's own cache would have kept the ETags, but with each table's whole metadata: 85 GiB for the estate below.

Two guards of the old caches were kept.

- The REST client forgot a table after five minutes, so a restriction that left the ETag unchanged was still noticed. `KeptMetadata` does the same.
- A new client forgot all tables, so a catalog's new demand for its own plans applied at once. `SourceCatalog.install` now says so when the demand has changed.

**A wrong first try.** The wrapper that recognises a 429 was a plain lambda. Iceberg parses an error's body only for its own `ErrorHandler`, so messages came as raw JSON. `CatalogSecretsTest` showed it.

## The estate

```sh
PYTHONPATH=known-bugs .tools/bugs/bin/python known-bugs/estate/long_histories.py 5000 300
```

This is one run of a server of 8 GiB, a worker and the stand-in REST catalog, on three cores of a crowded AMD EPYC, with the store in a folder in memory. Builds and tests shared those cores until the tables turned busy.
The 5,000 resting sources had 14,400 snapshots each, and one of them committed every 5 s. The 300 busy ones had 120, and each committed every 30 s. The tables had no indexes.
A commit counts as seen when the catalog has sent it. At the end all 361 tables that had changed gave the right number of rows.

| Phase | Seconds | Server's cores | Most threads | Live MiB | Busy: median and longest wait, s | Resting: the same |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| Following 5,000, with short histories | 121 | 1.6 | 749 | 76 | | |
| A restart, until each has had a look | 31 | | 392 | 38 | | |
| Reading each long history once | 431 | 1.8 | 193 | 40 | | |
| 300 turn busy | 66 | 0.9 | 312 | 253 | 2.1, 29.9 | 15.6, 21.0 |
| Steady | 90 | 0.6 | 312 | 290 | 0.9, 3.0 | 13.8, 29.5 |
| The catalog is silent | 60 | 0.1 | 640 | 106 | | |
| It is back | 45 | 1.0 | 671 | 538 | 8.7, 62.6 | 32.0, 84.0 |
| Steady again | 45 | 0.6 | 671 | 347 | 0.6, 1.4 | 15.3, 28.5 |

The waits after the silence include it. The restart had 5,399 replies of 304 and 8 whole ones. Without the version in the wake schedule it would cost what the third row does: a whole load takes about 0.15 s of a core.

**If the busy sources have 14,400 snapshots too, these cores miss the 30 s.** That is `long_histories.py 40 300 14400`, in which ten commits a second bring 9 MB each, and 300 histories want 5 GiB where the account has 1.5.
The server stayed under 510 threads and 1.9 GiB, but managed only eight to eleven loads a second on two to three cores. In the steady phase the median wait for a look was 29 s, and the longest 102 s. After the silence it was 149 s, and at the end all 304 tables had their rows. By that rate it needs four cores of its own or more, which was not tried.

A first such run showed two faults. In a dump of its threads, 85 loads each held a part of their memory and only the lead went on, so a load now claims its source's last size at once.
And Caffeine's policy may turn a newcomer away, so that the follower loads again what the poll has just loaded. `KeptMetadata` now drops the longest unused. Neither change was timed by itself, and other work shared the cores differently in the two runs.

## What remains

- **A REST catalog with no ETags** sends the whole metadata at every look. The heap is bounded, but the cores and the bytes are not. Asking for `snapshots=refs` first would mend that.
- **Each commit is parsed whole,** though it adds one snapshot.
- **A queue that is full of rounds that hang** holds up that kind for all tables, as when a store hangs under more than a hundred of them.
- **These start outside the queues:** takeovers, merges of runs, deletions, the closing of tables, of which 64 run at once, and a round's own forks.
- **A hand-over is later** for a table that is polled by its mark, since that request hangs before its follower's does. A read begins it at once.
- **Delta sources** keep their last commits' small records for as long as the process lives.
- **The cost to the main job and to lookups** was not timed by turns.
