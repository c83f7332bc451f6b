# The promises, release 0.3

## The history check

Each row is one run of commit `315c5779` on virtual machines with shared hosts, and no run was repeated. **None had a violation.** All had `--rate 0.6`.
`COPIES` stands for the same options as [in 0.2](history-check-0.2.md).

| Machines | Options | Faults | Takeovers | Calls | Commits | Scans and lookups | Counts | Plans of rows | Reads of a followed table | Builds made ready | Longest locked step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Eight | `record --seconds 290 --bulk-rows 40000 --seed 73` | 34 | 21 | 22,387 | 4,434 | 1,706 | 63 | 105 | 0 | 47 | 0.21 s |
| One, 8 cores | `--workers 3 --seconds 220 --bulk-rows 40000 --seed 71` | 34 | 24 | 24,650 | 2,829 | 1,007 | 27 | 41 | 59 | 22 | 0.91 s |
| One, 8 cores | `--store folder --seconds 220 --seed 72 COPIES` | 34 | 26 | 31,954 | 4,346 | 3,859 | 135 | 230 | 147 | 39 | 0.04 s |

The eight machines had two cores each: a MinIO, the clients, three servers and three workers. Faults were scheduled from outside, one at a time and about 4 s apart, and spared the MinIO and the clients.
There were 19 power cuts, 8 of them followed by an empty disk, 13 partitions of 6 to 9 s, from peers, the store or both and some of them one-way, and 2 freezes.
The judge was not given their times, so it excused nothing and timed no pause. On one machine, the simulation's mutations ran at low priority on the same cores.

- **The tables were at feature level 2**, in 3,821 of 3,822 views. Nodes started with `--level-delay-seconds=1`, which a wrapper given as `--program` added on one machine.
  By itself the check leaves the delay at five minutes, so **a shorter run tests only level 1**.
- Reads were turned away while settling was behind: 118, 526 and 5 times, in the table's order.
- Only the folder run had lone faults to time, with five pauses after a kill. Commits paused for at most 1.33 s. The next lookup succeeded after 0.5 s at the median and **3.4 s at worst**.
  That includes the wait until a reader sends one, and we did not look for the cause.

## What is new in 0.3 and not reached

The check does judge `max_lag_ms`, covered lookups on a followed table, and that table's plans of rows. It does not show these:

- **Waits.** It does not time the 0.8 s for which a commit waits while a build closes, which `ClosingTest` does, nor the 10 s for which settling waits for compaction.
- **Counts that probe the workers' copies.** Counts are judged, but the record does not say which way one took. Only the folder run could have had copies.
- **Large tables:** receipts of merges in a backfill of two billion rows, a verification on the workers that outlasts a takeover, directories loaded unasked, rounds of 8 million keys,
  maintenance that is behind, and the pause and memory of a very large import.
- **Damage and erasure:** a damaged piece that is sorted again, and the time in which the delete log forgets a key.
- **Several stores**, and the rules for avoiding a slow one. Nor does it judge when a server gives up its tables or a hung worker is set aside.
- **Nodes of 0.2.0 beside those of 0.3.0.** No run moved a clock or cut the store's power, either.

## Changes to existing tests

We read every change since `a7f00472` to the existing test classes, the simulation and the history check. No assertion on an answer became weaker.

- `TableReaderTest.workersThatComeDuringAVerificationTakeTheRestOfIt` lets workers come after three looks, not two. A verification now looks once more, to decide whether its passes run side by side.
  The workers come at the same point of the work, and the assertions are the same.
- The mutation `hot-key` removes the same condition from the rewritten `HotKeys`, and seed 27 catches it with a wrong row. That class no longer notices a table that went back,
  so a restore depends on stopping every node, as the runbook says.
- `WarmUpTest` expects 750 rows and `DiskCacheTest` four misses before a hit, because the product changed.
- **The simulation reaches less in two places.** Its servers agree on level 2 at once, so it hardly runs the code for level 1, which every rolling upgrade does. And its planner reads only half of the plans
  of rows, to check position deletes in the others.
