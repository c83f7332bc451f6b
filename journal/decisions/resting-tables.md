# Tables that rest

Every server held every table. Each cost ten threads and five pings a second, 400 idle ones took a core, and with 1,000 a
listing, which confirmed each table's log in turn, gave no answer in 10 s. Every name ever used was listed every 10 s.

| Option | Why not, or why |
| --- | --- |
| Loops with no thread of their own | Done as well, but 1,000 tables would still be 5,000 pings a second for each server, and 1,000 states in each heap |
| One ping for all tables of a server | Leaves the memory, the jobs' timers and the start-up time |
| Close every idle table | A writer that commits each half minute would pay for a takeover and a load every time |
| **Close idle tables only while many are open** | A cluster with a few large tables behaves as before |

Only the last was built and measured. [The manual](../../docs/performance/following.md) has the figures.

## Who wakes a table

Expiry and erasure go by the clock, and a build must resume when its sequencer dies, with no request coming. So the store has
an agenda. One marker that is made on waking and deleted on resting would race: a slow server's delete could remove its
successor's marker. Entries therefore have a rank, and one is deleted only when a higher one is there. Every crash then errs
towards a needless visit.

The first plan was to visit at doubling intervals. By arithmetic that is eleven visits for each table in its first day, and more
than the CPU allowed in the first minutes. Instead the sequencer does a round of upkeep before it leaves, and the next visit is
when something can have expired.

## Listing

Deleting a dropped name from the catalog looked simplest, and is unsafe. A creator that had read generation 3 and then paused could claim
generation 4 after the name had been deleted and made again as generation 0, and so hide a live table. The catalog keeps its entries,
and nothing lists it as a whole any more. A second folder has only the live names. It can lag after a crash, until the table's next
visit or a repeat of the request, and nothing but listings reads it.

The first version had a bug of its own. A server that had not yet heard of a drop found the name missing, took that for a crash's
doing, and listed it again for 200 ms. Iceberg's catalog tests caught it. The repair now confirms the log first.

## Under churn

Forty tables on three servers were set to close after 0.1 s, and got two commits and a checked lookup every 1 to 9 s. They were resting
at 38% of the lookups. No request failed or got 503, and no answer was wrong, in 1,634 commits. The longest took 0.16 s until a server was killed, and then 1.7 s.

## One table's backlog

With one worker of two slots and S3's delay, four builds of 80,000 rows each took 0.7 to 1.1 s alone, and 1.0 to 1.1 s while a build of
6 million rows on another table kept both slots full. They get a turn, and do not wait for its queue.

## Placement

Rendezvous hashing over the servers that answer needs no agreement, because the fence still decides. A server that is asked for a
sleeping table calls its home, and takes the table itself after a second. Awake tables are not moved when a server joins.

## As built

The first two live servers in a table's own hash order hold it while it is awake: the first takes it when it wakes, and the second stands by. The agenda's default
visit comes after an eighth of `request_seconds` or `erase_seconds`, whichever is shorter. Each server lists the agenda every 10 s, at one request for each 1,000 tables.
A table that gets commits at intervals of up to two minutes is kept open.
