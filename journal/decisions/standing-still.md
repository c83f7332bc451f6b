# Standing still for each write

## Problem

With the writers, the store and the workers on one machine, [no pace](steering-the-pace.md#one-machine-at-the-standard-rate) kept the promise at 6.7 commits a second.
The write p99 rose by 20 to 25%, and by 78% for wide rows on a small MinIO, while builds took up to ten times as long as with no ingest. A controller learns of
harm from slow writes, and at that rate there are too few of them to tell harm from chance.

The figures here are from `bench/scripts/ingest.sh` on virtual machines of 8 cores, with a throw-away trace of each write, task and pace. Many runs were
stopped early, at 400 to 2,000 commits a window, so a rise of the p99 is good to about 15 points. [The final runs](../runs/ingest-0.1.md) are whole.

## Not steering, but getting out of the way

A write takes 20 ms of every 150. We had [rejected pausing](yielding-to-ingest.md#three-designs) because it never ends at 67 writes a second, and had not looked again when the
standard rate became the hard case. It needs no signal of harm. And the sequencer already hears of a write as it begins, since a writer asks for the spec, some 12 ms before its first put.

| Way to stop the tasks | Verdict |
| --- | --- |
| Hold only their store requests | Not built: most of the rise was in the writer's own CPU time |
| `SIGSTOP` from the server | Not built: it stops heartbeats too, and needs one machine and one user |
| Predict the next write from the last ones | Not built: it would work for the benchmark's evenly spaced writers and for few others |
| **Long loops call `giveWay`, and a poll's reply carries the stop** | Taken. A stop has a deadline, so a lost message or a dead writer costs 100 ms. |

| Step | Narrow, folder | Narrow, MinIO of 2 cores | Wide, that MinIO |
| --- | --- | --- | --- |
| The pace alone (`c6741e8`) | +21, +24%; builds of 36 to 182 s | +25% | +78% |
| Standing still (489f71f, without its wait for a status) | +8, +19%; 21 to 96 s | +10, +18% | +114, +121% |
| No bursts in the usual time (f51e9a8), and that wait | +6, +14%; 30 to 128 s | -3, +10, +14% | +37, +45, +52% |
| No pace in a folder's gaps, and a wary one on MinIO (e42fc0e) | +18, +19%; 22 to 45 s | +1, +7% | -21 to +4%, four runs |
| [Cheaper entries](what-entries-cost-a-write.md) (b18358d) | +7 to +19%, five runs, and +32% | -2 to +14%, three runs | -1 to +10%, three runs |
| Tasks offer their core (7304051) | -5, +5, +7 and +21% | | |

These early runs looked better than the whole ones did. Of 25 final runs at the standard rate, 9 still broke the promise, and 6 of those were on MinIO. Stopping a run
early, or picking the step that a few noisy runs favour, both flatter.

## What the wide table on MinIO showed

Standing still made that case worse, for four reasons that the trace gave up one by one.

- **The benchmark's lookups after each build taught the controller that 200 ms was usual.** They made about 8 slow writes in 55, so no stall ever cut the pace.
  Runs of writes over twice the median are now left out. With no store delay the p99 lay 1.4 to 1.8 spreads beyond the p90, so its estimate may now be at most 2, where it was 4.
- **Waiting for a build was itself a load.** The client and the benchmark both asked for the status every 10 ms at first, and each answer confirms the log's end at the store.
  For a build of 2 s that was, by our estimate, about as many requests as the build made. The server now holds a status request, which costs the store nothing.
- **Shielding most writes hid the harm to the rest.** Writers that only register files give no notice. They are 5% of the writes and were half of the slowest, since the pace, seeing
  no harm, had risen to 10,000. Their calls now count with a usual time for writing, and on such a store the quick growth ends at five times the floor. That also removed a
  rush that had made half of the slowest writes at the tenfold rate (+23%, then +5%).
- **An import of 12 files counted as one write of 6 GB.** It raised the floor for a few seconds, and the rate stayed there. A rate that only the floor has raised now falls with it.

Two smaller changes came with f51e9a8 and were not measured alone. A deep cut starts from the rate in use, since cutting an unused rate changes nothing. And the pause between rushes
doubles, since each rush costs three or four stalls. Cutting the median's allowance from 5% to 3% lost in the model: a build kept a load of 517 where the store could bear 3,000.

The price of wariness is that a quick store which could take more doesn't get it soon. In `GovernorTest`'s model a harmless build had 6% of its full speed after five minutes.
We found no way out: telling half a percent of stalls from the usual one percent takes about 800 writes for each rate that is tried. An estimate of the harm for each unit of
load, from all writes so far, has the same limit on paper, so we did not build it.

## A folder needs no pace

The stricter measure made builds on a folder slower again, 105 and 128 s, with no gain. A few slow writes in the first seconds ended the rush, and the rate then took
100 s to climb back. But a folder has no queue and no collector, so once the tasks have stopped there is nothing left to steer. Builds there now have the patient controller of stores
apart from ingest, as a guard for slow disks. A noisy host can still mislead it: in the run of +32%, writes stayed slow for 30 s, also at a twentieth of the build's speed.

## What is left

Slow drift of a host is as large as the effect, so we compared treatments inside builds. A throw-away patch changed the treatment every 1.5 s, on five machines, for 3,700 writes each.

| The worker | Median write | p90 |
| --- | --- | --- |
| Does nothing | 100.0 | 140.9 |
| Stands still when told | 101.4 | 145.4 |
| Stands still from 25 ms before each write | 100.4 | 140.8 |

The first few minutes gave 104.2 for the second row. We had guessed at caches that the build leaves cold, but the third row rules that out. The rest is the time that a stop takes to arrive.

That was 3.2 to 4.1 ms at the median and 10 to 13 at the p90. The thread that polls has the priority of the tasks, and waited for the end of a time slice. Tasks now yield their core four times
a millisecond while stops keep coming, which gave 2.6 to 4.2 ms and 6 to 12. Stack samples 5 ms into a stop found one running thread in five stops, mostly
in settling. Counting duplicates sorted for 60 ms with no pause, and now has them.

Yielding also has a bias of its own. When a host is slow for a while, the build slows down, so its window takes in the whole of that stretch. We have not tried a folder's gaps with no controller at all.

In one traced run on MinIO at the tenfold rate, the lookups just after the build held up writes for 3.4 s, probably while they loaded the tail. Lookups don't give way.

Without the writer's own time in its token, the wide table on MinIO at the tenfold rate gave +14% and a build of 31 s, against +10% and 51 s with it. At the standard rate we saw no difference. It stayed.
