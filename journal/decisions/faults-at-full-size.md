# Faults and verification at 30 billion rows

[The first runs](one-run-by-key.md) missed three goals. The job took 223 s, a takeover with a tenth of the workers lost added 47 s, and no verification ever ended.
Each minute of that cluster costs 6.5 core-hours, so the changes below were chosen by arithmetic and timed together, in two runs (`04e089fa` and `fdc3100e`). None was timed by itself.

## Merges that outlive their sequencer

A worker finishes its tasks after its server has died, and nobody hears of the results. So a takeover cost a whole round of merges, about 13 s, on top of making the clippings again.

| Option | Verdict |
| --- | --- |
| A worker abandons the tasks of a silent server | It frees the slots, but loses the half that was done: about 5 s gained of 13 |
| A worker offers its result to the other servers | A new message, and a deposed server that still answers would swallow the report |
| A task looks for an earlier result when it starts | The earlier task is usually still running then |
| **Each merge leaves a receipt in the store, and a successor looks for them for 30 s** | Taken. It costs one small put for each range. The successor queues its ranges backwards, so those that were running come last. |

A receipt is named by the instant of its cuts. The mutation `own-receipts` leaves that out, and the first seed catches it. Pieces have no receipts, since a successor divides the files anew.

Ten workers froze and the sequencer was killed 165.5 s into the builds, which is 90% of the undisturbed time. The successor took over after 1.3 s, and recorded 7 billion entries in the next 8 s.
The key index was ready 16 s after the faults. The undisturbed run had needed 8 s from the same progress, so **the faults cost about 8 s**. The earlier 47 s had faults at 72%, which leaves far more slices to come from the stores,
so the two figures do not compare directly. The write p99 of that run, 168 ms, includes the pause of 1.4 s.

A damaged piece used to restart the whole sort. A piece of the same files numbers its rows alike, so it can now take the old one's place, and the cuts and merged ranges hold.

## Two builds at once

Tasks were served in the order of their submission, so a race decided which build ended its sorting first, and its merges then all stood behind the other's sorting.
Now large builds get equal slots, and a merge half as many as a sort. The lighter build should so end its sorting early, and its merge should use the cores while the other waits for the stores.

| Undisturbed | Seconds | Workers busy | Stores busy: median, busiest |
| --- | --- | --- | --- |
| Import | 27 | | |
| Both sort | 105 | 75% | 56%, 84% |
| The key sorts; the postcode is clipped and begins to merge | 29 | 89% | |
| Merging | 48 | 87% | |

The builds took 185 s, against 197. The hash merge also became a third cheaper meanwhile (`a7ea604c`), which may be most of that gain. I had expected 40 s of overlap, and there were about 12: the postcode's last pieces and its clippings took 20 s,
in which the key did a third of its sorting. But neither barrier left the workers idle. Sorting still leaves a quarter of the cores unused.

The import took 27.4 s on fresh stores and 17.8 s the second time, against 26.6 and 22.5 s. It no longer checks and hashes its names a second time, and decodes the workers' results as they come. The first figure shows no gain from that.

## A verification that ends

[Servers no longer trade a table](limping-stores.md#one-comparison-proves-nothing) over a busy store, and none did in these runs. A verification also survives a takeover now.

| Option | Verdict |
| --- | --- |
| The verification starts again at a later instant | It never ends if takeovers come sooner than it takes |
| A new sequencer deletes nothing for a lease, in which readers find it | It delays every cleanup after a table wakes, and two quick takeovers lose the hold |
| **A fence keeps the readers' pins, and the successor gives each a whole lease** | Taken, at feature level 2. A unit test covers it. No takeover came during the large verifications. |

Its three passes, over the files, the entries and the duplicates, now run side by side. Counting live rows reads the key of every row whose delete is in doubt, which was a second read of nearly the whole key column.
On the record-key index the first read now serves for both.

| Both indexes of the faulted run, at once | Seconds | Workers busy |
| --- | --- | --- |
| Waiting for the first two rounds of settling, in which 32 workers copy the key index | 140 | |
| Until the postcode index was verified | 165 | 67% |
| The rest of the key's count of duplicates | 180 | About 28% on half the workers, and 65% on the others |

Both were exact, over 30,014,493,702 live rows. With the sequencer's own count of duplicates they took 27,600 core-seconds, 5.1 million requests and 2.0 TB. That is over twice the CPU that [one process had suggested](verifying-at-any-size.md#measured).

The last line is the next thing to mend. The search for duplicates goes in rounds of 256 surveys, and each waits for its slowest. Only about 200 ran at once, because the number is fixed from the slots on offer when a round begins. And upkeep's tasks are not spread
evenly, so some workers had four of them and others none.

## Upkeep: a void run

The second run went on with 16 workers of 2 cores, to measure 1,200 s of ingest and then lookups and counts. After 880 s a data store's machine was lost with its disk, as one had been in an earlier run.
Commits went on, but settling stopped, probably because every round needs objects of that store. I ended the run during the lookups, before its counts and before any answer was compared with the model. There was no time for another.

| What it still shows | Measured | How far it holds |
| --- | --- | --- |
| Copying the key index to the 16 workers | 211 GB in the first 150 s, in which 9 million keys piled up | Before the loss |
| Unsettled keys, sampled every 2 s | At most 0.29 million, from 30 s into the window until the loss | Before the loss |
| The window's cost, for about 62 million keys settled | 127 GB, 218,000 requests and 2,650 core-seconds | It includes 320 s of rounds that could not end |
| Of those bytes, further copies of the key index | 83 GB | I do not know whether they came before the loss or after it |
| So for 20 million keys | 70,000 requests, and 41 GB, or 14 GB without those copies | The goal is 110,000 and 29 GB |
| Key lookups | 2.1 index reads each; p50 45 ms and p99 9.3 s; 76 failed, all on the lost store | With that store gone and over 19 million keys unsettled. Not the cold figure. |

The benchmark judges its answers only at the end, so a lost store costs the verdict too. On 84 machines with no redundancy it should judge and report each stage as it ends.
