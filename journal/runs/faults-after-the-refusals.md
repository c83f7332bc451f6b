# Faults after the refusals

Version 0.6.0 changed how reads are confirmed, what an Iceberg append may do, and what a restart does to instants. So we recorded real clients under faults again, with a load and a judge that share no code with `history-check/`.
They found no lost row and no wrong answer. Two locked steps took over a second.

## The promises, and how each was judged

| Promise | Check |
| --- | --- |
| A commit is durable and atomic, commits once, and never appears if it was refused. | Every scan, lookup and count equals a model that replays the commits by instant. Requests are repeated, also late. |
| Instants follow real time, and all servers show one timeline. | Each commit's instant is above all that were seen before it was sent. |
| A default read is fresh, and reads never go back. | Its instant is at least that of every earlier reply, from any server. |
| A read with `max_lag_ms` lacks only that while. | The same, from 50 to 3,000 ms earlier. A quarter of the reads had a lag. |
| An undeclared append replaces no row. | Four PyIceberg writers race for six keys, which change every 1.2 s, beside upserts and deletes. No key is live at an append's instant, and each refusal has a key that was live meanwhile. |
| Instants, times and page tokens outlast a restart of all servers. | No given instant lies in `skipped`, and no token is refused. One time gives one instant, and a retained time is `expired` only within an outage. |
| An instant stays for its retention, and late copies undo nothing. | As before, with `Tidemark-Seen` on `clean` and `limit`. |
| An index answers only when complete, its progress is durable, and no death fails it. | States and `rows_done` over time, and `verify` at the end |
| A locked step takes under a second. | `lock_ms` |
| A purge accounts for every object. | A last purge leaves nothing in use. |

## The runs

Three servers, two or three workers, the store and the load shared four cores. Faults were kills with the same, an old or an empty disk, pauses, and links that were slow, held, reset or late. On MinIO the store's links failed too.

| Commit | Store | Load | Faults | Of them, restarts of all servers | Commits | Reads | Appends done, refused | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 02c7b1bf | MinIO | 130 s | 6 | 2 | 409 | 274 | None, since all met conflicts | A plan held the lock for 1.02 s. |
| 9d949ae8 | A folder | 130 s | 24 | 4 | 670 | 754 | 26, 92 | None in two tables. The third was not made again: see below. |
| 171e8574 | MinIO | 170 s | 34 | 3 | 183 | 225 | 10, 27 | None |
| 4b75ab33 | A folder, with a worker killed every 4 s | 120 s | 43 | 3 | 709 | 446 | 25, 135 | None, and 50 builds got ready |
| 9f6a6a7f | MinIO, `--trust-clocks` | 130 s | 23 | 2 | 245 | 225 | 9, 12 | A plan held the lock for 2.01 s. |

In all, 232 reads had a lag, 21 paged reads spanned a restart of all servers, and 267 named an instant from before one.
At 7904d587 one of three workers was killed every 2 s for four minutes, 101 in all. The build of 150 million rows then got ready.

**The two slow steps were not traced.** No fault was active in either. The first came 4 s after a restart of all servers. The second came 3 s after two servers had been paused again and again, with a compiler on the same cores.
The cores were overloaded in the first run too, where a restarted server took 30 s to become healthy.

**The judge catches a doctored record.** We changed the second run's record in 23 ways, and each broke the promise that it should. Five were new: a read past its lag, an append over a live row, a refused append that appears, a commit inside a skip, and a refused token.

## Wrong guesses

- The first run seemed to lose the duplicate keys of each table's first commit. The judge was older than 0.5.0, in which a small first commit that is no import already upserts. We gave the model that rule.
- An instant seemed to expire 3 s early. We had judged an unfinished record, which still lacked a `clean` with a short retention.
- In the second run a dropped table was never made again, since the load sent no `Tidemark-Request`, which 0.5.0 requires too. The fourth run sent it.
- A valid commit of files was rejected. Its server had just got 403 from the store, as a fault. It never appeared.

## Are the project's own judges as strict?

| Change | Verdict |
| --- | --- |
| A scan may get `not_found`. | As strict: `judge_existence` allows it only while the table may be absent. |
| A read with a lag is judged from that much earlier. | As strict: no read of an own table had a lag before. |
| The excuses for old nodes and levels are gone, and no scan or lookup may find a dropped table. | Stricter |
| After a skip the load reads only instants that replies have named. | The judge is unchanged. The load no longer reaches the other instants there, or skipped ones. |
| `reads_with_no_store` is not required. | It went with its promise. No run requires that a read with a lag goes on in an outage. |
| The simulation's oracle passed over every stub. | **Weaker.** A stub overwrites its slot, and one in a live slot went unseen. The oracle now requires a checkpoint at or after it. We made a trim put a stub one slot too far, and `StalledPutTest` failed with that violation. |

## Not checked

Followed tables, Spark, Flink and Trino, several stores, wrong or stopped clocks, loss of power, upgrades, and erasure times. Commit p99 and the 3 s of a failover were not judged: two lone kills of a sequencer in the first run paused commits for 3 to 4 s.
The runs are short and their commits few, so a rare race could hide.
