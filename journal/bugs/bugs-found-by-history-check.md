# What the history check found

The simulation runs the real engine, but not HTTP, the S3 client, the folder store, the disk cache or real threads. The history
check covers those, and was written from the promises and the manual alone, so that it shares no misreading with the code. Its
current results are in [docs/promises.md](../runs/figures-before-0.5.md#checks-of-the-promises).

## Findings

It has found no lost or doubled commit, and no row that was wrong for the instant that a reply named. It first ran after the simulation's
[bugs](bugs-found-by-simulation.md) had been fixed, so that is not evidence that it would have found those.

| Finding | How it showed | Outcome |
| --- | --- | --- |
| `at_time` read the wrong instant when servers' clocks differed | With `clock-jump`, the timeline's times ran backwards after a takeover. One past time meant instant 717 and later 1299, and the second page of such a lookup got `invalid`. A clock 3 s off was enough. | The first fix took the running maximum when reading. The same seed then showed that a server restarted from a checkpoint had lost that maximum, so servers disagreed. `d8c58ce` stamps it into the event. |
| A repeated `add column` was `refused` though the column was added | The first request timed out on a silent store. Its repeat raced it, and got `The table's columns changed meanwhile`. Seen in each of the first two runs that added columns. | Not seen in any run since `60e816e`. 90 racing repeats all got 200. |
| A dropped index could come back | Found by reading. A client that creates an index and drops it at once then made it happen, with a request that had timed out. | `60e816e` voids late copies that carry `Tidemark-Seen`. Without the header, five came back in 207 faults at `37745cd`. Since `d005332` a server drops a request whose client has gone, so the check allows it only after a fault that delayed the client's packets, and counts it as `late_creations`. |
| A stopping server answered `internal` | One lookup, 2.1 s after SIGTERM: `Cannot take the request: EofException`. | `11f19b3` answers 503. |
| `clean` was answered `not_found` | Once in each of the two runs on separate machines: 404, `The index planned at instant 14606 has been dropped`. The table was there. Probably the round was working on an index that was dropped meanwhile. | `c665d3a` lets the round go on when a run or its index has gone. `ServerTest` drops an index under a cleanup. |
| A drop that worked was answered `not_found` | One `DELETE` of a table, sent once through a follower 0.3 s before the sequencer froze, dropped it and got 404. The follower's repeat of the forwarded command found no table. It was seen once in about 700 faults, and 120 aimed requests did not repeat it. | `0687f2e` answers such a repeat with success. No run is known to have hit that window since. The judge now also checks the first reply to an index's creation and drop. |
| A restarted server could stay away for a long time | After `02e581f` made a server load its tables before it answers, five restarts on MinIO gave `This node is starting` for 12, 9, 10, 27 and 36 s, on a machine with a load of about 130. On an idle folder store it was 1.5 s. The check trims the log every 20 slots, not 500, and that can outrun a cold reader. | `520c68c` caps the wait at 30 s. The cause was inferred, not isolated. |
| A stalled put shortened the retention and a part's life | At `1f1bc79`, once in 59 faults, a part got `expired` 10.7 s after its upload began, with `request_seconds` at 12. The store had been silent for 3 s. The batch that replaced the part's instant was dated before its put hung, and the 12 s ran from that date. Holding one put for 5 s repeated it at the first try, and showed that instants expired early too. The judge had missed that, as it counted from when the next commit was sent. | `057445f` counts from when the next instant became durable, and the held put no longer shows either. The judge now counts from the last read that found the instant to be the latest. |
| A stopping worker logs a bug | At `2a92afc`, once: `Unexpected failure`, `Connection pool shut down`, from a put 0.2 s after the worker began to stop. No client saw it. | A task that fails after its worker has stopped counts as `unavailable`. |
| Settling by key range did not keep up | At `5bfc5dde`, with seed 336997, no round ended in 170 s of faults, and reads beyond `tail_heap_keys` got 503 until 17 s after the last. We first blamed takeovers, which lose a round that takes the whole backlog. But with none, only one round ended in 60 s: a worker had 30 threads waiting for the limit on requests, which was lifted only at a much longer tail. | `8bbef411` begins each term with a small round, and `1b08900d` lifts the limit at half of `tail_heap_keys`. With no takeover the tail's peak fell from 9,049 keys to 1,007. Faults with no calm between them still stop settling, for over a minute with that seed. |
| A followed table called intact snapshots `expired` | At `ab993c14`, all nodes were down for 4 s while the source expired its old snapshots and made seven more. The table went straight to the last, and reads of two of the others failed. | `41547dec` resumes at the oldest snapshot that the source still has. |
| A locked step can take over a second | `lock_ms` reached 4.6 s in a run that held back store calls, and 1.6 s on two overloaded cores. | Stated as a limit of the promise. |

## False alarms

The judge once blamed two `invalid` replies to lookups. Each had waited 12 to 16 s on a frozen server, while its index was
dropped and the name given to a new index, which the condition or the page token did not fit. The refusals were right. The
judge already left such overtaken calls out of its other rules, and `05369d0` made it do so here, with a test that `invalid`
is still a violation otherwise.

The first two runs with `--lull` failed on three lookups that got no reply. The clients had reused connections that were idle for 130 s, and
servers close those after 120. The clients now hang up before the lull (`d4683a7`), and the judge is unchanged.

Once errors of plans were judged, three plans that got 500 from a starting server were blamed. That status is meant for clients that might
delete their files after a 503. The check now asks as Iceberg Java 1.11, which gets 503, so any 500 is still a violation.

## Failover at peak load

At 17 small commits a second, takeovers had looked fine. At the tenfold ingest on separate machines they brought the cluster down.
The first three runs had three servers of 4 cores, and were stopped once they had failed.

| Run | What happened | Outcome |
| --- | --- | --- |
| `7cb6c73`, heaps that grow | Lookups took 50 s before any fault. Servers and client had a load of 200 to 370, the servers half of it in the kernel. These virtual machines touch fresh memory at about 300 MB/s. | Heaps are touched at start in the later runs. The load was then carried until the faults began. |
| `7cb6c73` | A restarted server said that it was ready, but answered no lookup for 50 s. After five faults nothing was answered, and the cluster was still down six minutes after the last. Each server had over 20,000 threads, on one of them 3,000 loading the tail. | When settling overtook a slow cold load, every waiting lookup loaded the whole tail by itself. `0e585b8` makes such a reader take a fresh state, bounds the load's reads, and answers 503 meanwhile. |
| `21e85b0` | About 6,000 threads. With one server cold and one frozen, the third had all the load. Busy sequencers missed pings, so the table changed hands every 5 to 10 s with no fault, and commits stalled for over 5 s. | `aa85c5a` waits 8 s for a sequencer whose log still grows. This size was not run again. |
| `37745cd`, four servers of 8 cores | In 24 faults commits resumed within 2.1 s, but lookups paused for over 1 s eleven times, and at worst for 1.87 s. The run ended with 246 million unsettled keys, and key lookups took 3.8 s at p99. The benchmark counted 20 faults in 112,089 answers and listed ten, all lookups cut short. What the others were is not known. | Each takeover began the round of settling again. `a243169` resumes it, and packs the keys. |
| `be73a98`, the same sizes on other machines | Slow from the start. The check's first scan timed out for a minute, so no fault was made. No server logged an error. | The cause was not found. The run was meant to show what the ten unlisted faults of the one before were. |

[Later runs](../decisions/failover-at-peak-load.md) led to the check's first passes.

The check had a fault of its own. On one large machine its loop of builds filled 70 GB in 450 s, because dropped indexes waited for
the cleanup of each minute. It now cleans every 10 s. The benchmark listed only its first ten faults, so lookups that a kill had cut short
could hide a wrong answer. `6cf83c1` lists wrong answers apart, and since `2f87d93` the client resumes such a lookup.

## Does it have teeth?

- The self-test doctors a sound record in over 50 ways, and each must break the right promise. A record that leaves a promise
  untested fails too.
- With the nodes run under `eatmydata`, which makes fsync do nothing, `--separate --store folder --fault power-cut-all` failed:
  tables were gone after the cut. Give such a wrapper as `--program`.
- With JaCoCo on the nodes, one run of 150 s and a lull reached 751 of the 786 lines that servers and workers had gained between `a445166` and `e42fc0e`.
  Most of the rest handle damage, or parts of over 2 MiB or 32,768 rows.
- Every power cut first writes a file with no fsync, and the check stops if that survives.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How to order commits | Search for a legal order, as a linearizability checker does; or take the instants that replies give | The instants, checked against real time. The search is exponential in concurrent writes, and the promises are stated in instants anyway. A record of 60,000 calls is judged in seconds. |
| A commit that stays unknown | Allow any subset of such commits; or resolve them | Clients repeat until there is an outcome. Only the table with no key forgets request ids, and there a commit supersedes nothing, so its first sighting places it exactly enough. |
| Registered files | Have the cluster write them; a Parquet library; a writer of our own | 70 lines of our own. The check needs no install, and its input owes nothing to the system under test. |
| A store that is away | Stop MinIO; or a proxy for each node | Proxies. They can hold one node's put and deliver it after the node has died, which stopping the store cannot. |
| Power cuts on one machine | SIGKILL; or shut down an ext4 image without flushing | The image. SIGKILL keeps the page cache, so it tests no fsync. |
| Judging `at_time` | Against the checker's clock; or against the times on the servers' own timeline | The timeline, which is itself checked against real time. That is exact, and stays so when clocks are wrong. |
| Harming the sequencer on another machine | A command that the checker runs, such as ssh; or a wrapper that harms its own server on a wall-clock schedule | The wrapper. It needs no access between machines, and a fault's start is known without a round trip. |
| Whether workers really read from each other | Larger tables; or small tasks, and a look at the workers' totals | Small tasks. Large tables would make every scan, and so the record, large. In 200 s with only workers harmed, each of four read 129 to 201 KB from its peers, and 26 of 51 finished builds had had a worker killed, frozen or cut off after their first piece. |
| Recording the Java client | A second recorder in Java; or the client behind the HTTP API's routes | The routes. The same writer and the same judge then serve both, with all their repeats and races. |
| How many faults at once | Two or three | Two. With three, on a busy machine, 73% of all calls got no reply or 503, and a cluster that is down gives no answers to judge. |

## What a run does

Three tables have a key, a composite key and no key, retentions of 8, 90 and 5 s, and a few thousand rows each. The nodes'
settings are so small that these go through many tasks, segments, merges, rounds of settling and trimmed logs, and that workers
read pieces from each other. The figure `bytes_from_peers` shows the last for each worker. The tables begin with a first import that
repeats some keys, in `string` and `long` columns. They gain a `double`, a `date`, a `boolean` and an `int`, which are then written and indexed too.
One postcode in a hundred is so long that its writer sorts the part's entries, so both [kinds of shard](../../docs/run-format.md) occur.

| Client | Does |
| --- | --- |
| A writer for each server | Upserts, deletes, commits of several parts, and registered files. It holds parts back for up to 25 s, races a commit through two servers, and repeats unknown commits, also with new uploads. It sends old ids with other rows, and old parts under new ids. |
| A Java writer | The same, through the Java client, whose parts go straight to the store. `bin/check-history java-writer` runs it behind the API's routes, so its calls are recorded as a server's are. `commits_by_java` counts them. |
| Two readers for each server | Scans and every kind of lookup, at the latest instant, at old ones, by `at_time` and around the horizon; as JSON, JSON Lines, counts, addresses, and pages from several servers. Some lookups are repeated on another server, for one column. They also read the timeline, on which all servers must agree. |
| A builder | Builds both layouts, waits for them with and without `wait_ms`, throttles them and raises the limit step by step, aborts, verifies and drops them, and uses their names again for other columns. For half of them it sends [`Tidemark-Seen`](../../docs/http.md#repeating-a-request). |
| A second builder, on one table | Creates an index and drops it at once, so that a delayed copy of either request lands too late |
| A janitor | Adds the columns. Compacts, cleans and purges, beside the background rounds. |
| A recycler | Makes, fills, widens, reads and drops a further table under one name, and checks at the end that it stayed away |
| A stock Iceberg writer, with a builder and a reader for each server | Upserts, deletes by position, rewrites, rolls back and expires a table in a JDBC catalog, which the cluster [follows](../../docs/following.md). Each read must have the rows of the snapshot that it names, and be as new as the source was. The source lies in a folder, which the store's faults spare. |

After the faults, every commit is repeated until it has an outcome, every build must end, and every server must give the right
rows, from the indexes alone. One index is built beside a compaction, which must give it no debt. The cluster has three minutes for that.
With `--lull 130` another stands half built for that many seconds, in which the workers drop its pieces.

Most last 1 to 5 s and some up to 28 s. Two may overlap. A fault on one node usually hits a table's sequencer, unless its name ends in `-worker`.

| `--fault` | Effect | Needs |
| --- | --- | --- |
| `kill`, `kill-old-disk`, `kill-empty-disk`, `kill-worker`, `kill-workers`, `kill-all`, `terminate` | SIGKILL or SIGTERM, and a restart | |
| `freeze`, `freeze-worker` | SIGSTOP | |
| `cut-from-peers`, `cut-worker` | Other nodes' calls to it hang, and arrive late. Clients still reach a server. | no `--separate` |
| `cut-from-store`, `store-silent` | One node's or all nodes' store calls hang, and arrive late. | S3 |
| `cut-off` | `cut-from-peers` and `cut-from-store` at once | S3, no `--separate` |
| `kill-in-flight` | A node is killed, and its last store calls land afterwards. | S3 |
| `store-slow`, `store-away`, `store-loses-replies` | Up to 300 ms each way; closed connections; a third of the replies lost | S3 |
| `partition-one`, `-worker`, `-one-way`, `-halves`, `-from-store`, `-from-everyone` | Packets are lost in silence. | `--separate` |
| `clock-jump` | The node's wall clock is set up to ten minutes ahead or back, and stays wrong. | `--faketime` with the path of `libfaketimeMT.so.1` (Debian's `libfaketime`) |
| `power-cut`, `power-cut-all`, `lose-node` | The node falls silent, and its disk loses unsynced writes, or everything. `power-cut-all` also hits a folder store's disk, and its Java writer. | `--separate` |

`--separate` gives each node a network namespace and an ext4 image. The nodes still share a kernel, and a power
cut keeps whatever the file system had already sent to its device. MinIO's disk is never harmed.

Retention and the timeline's times are judged to within a second, plus the spread of any moved clocks. So a run with
`clock-jump` says little about them, and all other promises are judged as strictly as ever.

What it cannot see:

- It does not use the Iceberg catalog, TLS, or decimal, timestamp, binary and nested columns. Only `failover` reads through the Java client, or writes parts of over 150 rows. None has over 9,000.
- Of `addresses` it judges only their number.
- It does not damage stored objects or fill disks.
- The order of commits comes from the instants that the cluster gave, checked against real time. A commit that stays unknown
  may be absent, but must be whole from the first instant that shows any of it.
- It knows that the index answered only from the reply's statistics. It cannot see whether a run's filter was used.

## A stopping server blamed a plan's request

Seed 513598, on a folder, got a 400 for a plan of a followed table, 40 ms after its server was told to stop. Iceberg's library ends its shared threads in a shutdown hook of its own, while our requests still drain.
The rejected task was taken for one of the many exceptions with which its parsers report bad input. It is now `unavailable`, so clients use another server.

## How much a purge may excuse

A purge has pieces with expired entries sorted again, so a build's progress can rightly fall. The judge first excused every fall while a purge ran, which would have hidden a build that lost its work in a crash beside one.
Now each purge excuses one setback of at most 5 s, and none unless the table's oldest instant can have risen since the build began. A counter of discarded rows in the index's status would have been exact, but the judge would then take the system's word for it.
A fault that splits one purge's resets by over 5 s would fail the check wrongly. That has not been seen.
