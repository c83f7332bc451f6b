# Faults after the redesigns

A tester who wrote none of the new code recorded clients under faults, and judged the records. The new parts were the log by terms, a followed table's tail, and reads ahead of the follower.
No acknowledged commit was lost, and no log forked. One wrong answer and one false `expired` were found, and both are fixed.

All nodes, MinIO and the clients shared three cores of a busy machine, and six for the last runs. So the loads are small, and only the table of pauses has times worth reading.

## Finds

| Find | Seen | Fixed in |
| --- | --- | --- |
| [Two files with the same inline deletion vector](../bugs/two-files-had-one-inline-vector.md) | A Delta commit lost one of its deletes, also in the log. One scan in 242 showed it. It needs no fault, and 0.5.0 is right. | 8ce91f90 |
| An instant that a read had named expired at a restart of all servers | The first takeover skipped to the clock, so the follower recorded the snapshot elsewhere. A read by `snapshot_id` failed the same way. | cf15823b, before it landed |

The first needed a writer that the history check lacks. delta-rs writes no deletion vectors, so a script wrote the Delta log by hand, with two in five of them inline.

## What the history check gained

It already judged fresh reads of both formats, but never asked for an instant again. Since 63405592 it does so on any server: at once, later, and after the faults. One instant may have only one snapshot.
Its Iceberg source also compacts under later equality deletes, and at some point goes on to version 3 and deletion vectors.

## Runs

"Followed" is the history check with only its two followed tables. "By hand" is the Delta writer above. Those runs rolled back and expired seldom, so that old instants had to stay.

| Commit | Load | Store | Faults | Outcome |
| --- | --- | --- | --- | --- |
| Before cf15823b | Followed | Folder | 14, of most kinds | The false `expired`. 551 answers were right. |
| Before cf15823b | Followed, by hand | Folder | 20 freezes, cuts and kills | 1,138 right |
| Before e0a1a42e | History check | MinIO | 26, of 19 kinds | 503 commits and 33 takeovers were sound. Seven `not_ready`: see below. |
| Before e0a1a42e | The first outside checker | MinIO | 13, with late requests | It reported missing rows: see below. |
| cf15823b | Followed, by hand | Folder | 6, two of them kills of all | The wrong answer. No false `expired`. |
| cf15823b | The later outside checker | MinIO | 15, with late requests and kills of MinIO | 7,203 checks. One locked step took 1.9 s, while MinIO was down. |
| cf15823b | `bin/test-upgrade` from ef6a044d | MinIO | The roll, and kills of all servers | Passed, with 909 commits and 949 lookups |
| 8ce91f90 | Followed, by hand | Folder | No worker for 45 s, and 5 faults of servers | 844 answers meanwhile, all right. Only a starting server refused a read. |
| 8ce91f90 | History check | Folder | 13 | Passed |
| 8ce91f90 | Followed, with delta-rs and frequent expiry | Folder | 8, two of them kills of all | 452 right |
| 8ce91f90 | The later outside checker | Folder | 10 stops, kills and freezes | 25,277 checks |
| f00dd8c2 | History check | MinIO | 20, of 18 kinds | Passed, with 514 commits and 23 takeovers |
| f00dd8c2 | Followed, by hand | MinIO | 6, one of them a kill of all | 477 right |
| f00dd8c2 | Upserts into 400,000 keys, and six builds | Folder | A worker stopped or killed just after each plan | Every build became ready and verified. 43 lookups and the last scan were right. |

In the last run the worker had a copy of the key index four times. It came back once with that copy's bytes flipped, and once with half of it cut off. Two earlier runs that aimed at copies made none.
The scripts of both finds pass at f00dd8c2.

### Pauses

Three servers on MinIO at cf15823b took about 6 commits and 20 reads a second. Each fault hit the sequencer twice. These are the longest gaps between replies of the other two servers, in seconds. Each reader rested 0.1 s between reads.

| Fault | Commits | Fresh reads |
| --- | --- | --- |
| Killed | 1.64, 1.48 | 0.12, 0.10 |
| Frozen | 1.66, 1.62 | 0.14, 0.15 |
| Cut off from its peers | 2.20, 2.03 | 0.11, 0.15 |
| Cut off from the store | 2.31, 2.52 | 0.14, 0.12 |
| Cut off from both | 1.82, 1.60 | 0.09, 0.13 |

Of 615 commits and 1,994 reads, none was lost, stale or out of order.

## Reports that were not the product's fault

- **Seven `not_ready` for a missing Puffin file.** Iceberg 1.12's own expiry deletes a file of deletion vectors when the first of them goes, though another is live. Six commits show it with no Tidemark. The refusal was right, and the source now gives each vector a file.
- **Missing rows in the first outside checker.** It commits files that share keys, and expects both rows to stay. 0.5.0 keeps one too. With that expectation taken out of a copy, the same record had no wrong row. The later checker does not commit such files.
- **No purge in either outside checker.** They send no `Tidemark-Seen` with it, and are refused. So these runs did not judge erasure.
- **Overload.** In the first history check on MinIO a node took up to a minute to start. The followed Iceberg table answered only four reads, and its first build took over four minutes, while the source deleted its files every few seconds. Part of that time the source was damaged as above.

## Not tried

- Partitions of packets, power cuts, wrong or stopped clocks, `--trust-clocks`, several stores, and pauses at peak load or on a folder.
- The history check with `--engines` or `--upgrade-from`. So Spark has not read its source's new deletion vectors.
- A REST catalog, a source on S3, changes of columns, and commits large enough to need workers.
- The Java client's remembered instant across a restore, and the time that lost workers add to a long build.
- Two restarts of all servers while the follower is half-way through a backlog. By reading, a snapshot keeps one former name, and it could then have two.
