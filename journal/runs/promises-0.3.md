# The promises, release 0.3

## The history check

These are all the runs of the final code, commit `4cefd2c9`, and of `6891c352`, which lacks only the last fix. They ran on virtual machines with shared hosts. **None had a wrong answer, but [one failed](#the-failed-run) and prompted that fix.** All had `--rate 0.6`, and
those on one machine had 8 cores and `--seconds 240 --share-at-level-1 0.25`. `COPIES` stands for the same options as [in 0.2](history-check-0.2.md).

| Commit | Machines | Options | Result | Faults | Takeovers | Commits | Of them at level 2 | Scans and lookups | Counts | Plans of rows | Reads of a followed table | Builds made ready | Longest locked step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4cefd2c9` | Eight | `record --bulk-rows 40000 --seed 85`, 6 minutes | Passed | 37 | 31 | 5,424 | 3,177 | 2,265 | 64 | 122 | 0 | 64 | 0.37 s |
| `4cefd2c9` | One | `--workers 3 --bulk-rows 40000 --seed 87` | Passed | 46 | 38 | 3,761 | 2,680 | 2,537 | 96 | 136 | 257 | 38 | 0.18 s |
| `4cefd2c9` | One, overloaded † | `--store folder --seed 82 COPIES` | Passed | 29 | 32 | 4,755 | 2,896 | 1,776 | 53 | 71 | 25 | 24 | 0.11 s |
| `6891c352` | Eight | `record --bulk-rows 40000 --seed 83`, 6 minutes | Passed | 34 | 35 | 5,289 | 3,212 | 2,604 | 70 | 202 | 0 | 58 | 0.33 s |
| `6891c352` | One, overloaded | `--workers 3 --bulk-rows 40000 --seed 81` | Passed | 30 | 20 | 1,979 | 1,136 | 447 | 9 | 5 | 5 | 16 | 0.995 s |
| `6891c352` | One, overloaded | `--store folder --seed 82 COPIES` | **Failed** | 33 | 21 | 4,419 | 2,761 | 2,110 | 68 | 165 | 15 | 27 | 0.88 s |
| `6891c352` | One | The same, as a control | Passed | 48 | 48 | 5,403 | 3,194 | 6,320 | 218 | 304 | 578 | 78 | 0.05 s |
| `6891c352` | One, overloaded † | The same | Passed | 31 | 29 | 4,481 | 2,927 | 1,647 | 43 | 64 | 8 | 24 | 0.59 s |

† The fix's author made these two runs, beside eight busy loops.

The eight machines had two cores each: a MinIO, the clients, three servers and three workers. Faults came one at a time, about 4 s apart, and spared the MinIO and the clients. With seed 85 there were 16 power cuts, 6 of them followed by an
empty disk and 2 by an old one, 15 partitions and 3 freezes. With seed 83 there were 12 power cuts, 7 with an empty disk, and 19 partitions. Those lasted 6 to 9 s, and cut nodes from peers, the store or both, some of them one-way.
The other three faults were the restarts that let the level rise. The judge was given only their times, so it excused nothing.

- *Overloaded* means that simulations or busy loops kept the same cores busy. Their niceness did not help, since Linux shared the cores equally among the sessions of processes. Nodes took up to 46 s to restart, so the run with seed 81 has few reads.
- Reads were turned away while settling was behind: 156, 400, 0, 270, 491, 312, 0 and 246 times, in the table's order.
- Only the last run had a lone kill or freeze of a sequencer to time. Commits paused for 1.9 s, and one table's lookups for 104 s while its settling was behind. So these runs say little of the 3 s. The [failover check](../decisions/passing-the-failover-check.md) does.

### The failed run

Once the faults are over and an index has no debt, the judge demands an answer at the first try. For 9 s, 29 lookups of one table got `unavailable`, because 30,419 keys waited to be settled and the limit was 20,000.
Answers came back 21 s after the last fault, and were right.

That table's tail had grown for the whole run, and was seen to fall only twice in 300 s. A round is lost with its sequencer or with a worker that it has chosen, a fault began every 9 s on average, and the last round took about 8 s.
The control had the same seed on free cores, and logged its tasks. There the tail fell 89 times, 1.9 s apart at the median, and never passed 4,269 keys, though faults came faster. Settling's tasks took 14 to 56 ms at the median.

Workers ran their tasks at niceness 10 even when settling was behind, so they got least where they shared busy cores with servers. [Such maintenance now has normal priority](../decisions/isolation.md#low-priority-starved-settling), and the judge is unchanged.
Beside busy loops, the old code again let the tail grow, to 31,155 keys, and turned 246 reads away. The new code reached 14,236 and turned none away. Each is one run, and the old code passed the judge that time, so
the evidence for the fix is those figures and not the verdict. It changes nothing for a worker whose whole process is niced, as under `cluster up`.

## Each promise

The figures are the judge's checks in the three runs of the final code.

| Promise | Checked by | Result |
| --- | --- | --- |
| A commit has one instant, in real-time order, and a part commits once | 61,789 checks | Kept |
| All servers show one timeline, with each commit once, at its instant and its time | 61,451 checks | Kept |
| A scan has every acknowledged commit, whole and once, and no other | 1,236 checks | Kept |
| A read of the latest instant sees all that was acknowledged before it | 20,374 checks | Kept |
| A lookup returns exactly the matching live rows of its instant | 6,198 checks | Kept |
| Lookups at one instant give their rows in one order | 1,695 checks | Kept |
| An instant is expired past the retention, and not before | 3,540 checks | Kept |
| An index with no debt answers without scanning | 1,390 checks | Kept |
| Only a ready index answers, and it never says not_ready | 15,596 checks | Kept |
| Ready and failed are final, and only an abort fails a sound build | 37,999 checks | Kept |
| A dropped index or table stays away, unless the network delayed an unguarded creation | 5,164 checks | Kept |
| A build has its last rate limit, unless the network delayed an unguarded earlier one | 4,449 checks | Kept |
| An added column is in every later view of its table | 10,422 checks | Kept |
| A table's feature level never falls, and rises once no node holds it down | 3,943 checks | Kept |
| A build's progress never goes back | 4,674 checks | Kept |
| No reply is malformed, a bug, damage, or a groundless refusal | 181,909 checks | Kept |
| After the faults every commit has an outcome, builds end and all servers answer | 36 checks | Kept, but broken 29 times in one run before the fix |
| Locked steps take under a second | Reported, not judged | Kept, but by only 5 ms in an overloaded run before the fix |
| Commit p99 rises by less than 20% | `bench rise` | Not reached here; see [ingest](../../docs/performance/build.md#ingest-during-a-build) |
| Commits resume within 3 s | The failover check | Not reached here |
| A release reads what earlier ones stored, and an upgrade needs no stop | `StoredTableTest`, `bin/test-upgrade` | Not reached here |
| Damage gives an error, imported files stay as they are, and Iceberg clients get right rows or an error | `bin/test`, and 17 black-box cases of the faults of 0.1 | All 17 pass on the final code |
| Erasure, tokens, limits and replies that fail half-way | `bin/test` | Not reached here |

## Other checks

- **The Snappy decoder** met 3.8 million streams with every kind of tag, most of them then damaged. It gave the library's bytes for 2.4 million, and refused the same 1.5 million, with no other exception and no write past its end.
  Snappy has no checksum, so damage that leaves a valid stream is found only by a page's own.
- **The sorter of keys** was right in order, stability and groups in 2,113 sorts of 78 million keys, with ties and with rare bytes and lengths that its sample misses.
- **An operator's faults of 0.1**, on `d7a45672` and its parent. Each has a test, except for these, which we tried by hand:
  - With 1,000 idle tables a server had 54 threads and used 0.03 cores, and a listing took 21 ms.
  - A folder store that was really full was logged and gave 503 in `/health`. `clean` failed after 31 s, and a restarted server waited and went on once there was room.
  - `scan --limit 10` took 3.8 s beside 20 million unsettled keys, and 0.8 s the second time.
  - The prefix `["PW-1"]` still finds PW-10, as a prefix should. `equals` on the first column finds just that shipment.

## What is new in 0.3 and not reached

The check does judge `max_lag_ms`, covered lookups on a followed table, and that table's plans of rows. Its first imports repeat keys, which a key lookup that stops at a live row must not miss.
On MinIO the workers' disk caches held up to 49 blocks each, between restarts with old and empty disks. It does not show these:

- **Waits.** It does not time the 0.8 s for which a commit waits while a build closes, which `ClosingTest` does, nor the 10 s for which settling waits for compaction.
- **Counts that probe the workers' copies.** Counts are judged, but the record does not say which way one took. Only the folder runs could have had copies.
- **Snappy.** The check's files are not compressed with it, and its pieces are too small for the sorter's sampling. See the fuzzing below.
- **Residual filters** of Iceberg plans. The check counts a plan's rows and reads no file through a client. `RowPlansTest` does.
- **Large tables:** receipts of merges in a backfill of two billion rows, a verification on the workers that outlasts a takeover, directories loaded unasked, rounds of 8 million keys,
  maintenance that is behind, and the pause and memory of a very large import.
- **Damage and erasure:** a damaged piece that is sorted again, and the time in which the delete log forgets a key.
- **Several stores**, and the rules for avoiding a slow one. Nor does it judge when a server gives up its tables or a hung worker is set aside.
- **Nodes of 0.2.0 beside those of 0.3.0.** No run moved a clock or cut the store's power, either.

## Changes to existing tests

We read every change since `a7f00472` to the existing test classes, the simulation and the history check. No assertion on an answer became weaker, up to `4cefd2c9`.

- `TableReaderTest.workersThatComeDuringAVerificationTakeTheRestOfIt` lets workers come after three looks, not two. A verification now looks once more, to decide whether its passes run side by side.
  The workers come at the same point of the work, and the assertions are the same.
- The mutation `hot-key` removes the same condition from the rewritten `HotKeys`, and seed 27 catches it with a wrong row. That class no longer notices a table that went back,
  so a restore depends on stopping every node, as the runbook says.
- `WarmUpTest` expects 750 rows and `DiskCacheTest` four misses before a hit, because the product changed.
- **The simulation reaches less in two places.** Its servers agree on level 2 at once, so it hardly runs the code for level 1, which every rolling upgrade does. And its planner reads only half of the plans
  of rows, to check position deletes in the others.

## Earlier runs

On `57d1f18e`, before the changes to Snappy and the sorter, the options of seed 81 passed with seed 80 and 220 s: 50 faults, 3,307 commits and 1,437 scans and lookups.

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
- Reads were turned away while settling was behind: 118, 526 and 5 times, in the table's order.
- Only the folder run had lone faults to time, with five pauses after a kill. Commits paused for at most 1.33 s. The next lookup succeeded after 0.5 s at the median and **3.4 s at worst**.
  That includes the wait until a reader sends one, and we did not look for the cause.
