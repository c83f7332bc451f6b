# The search for peaks held up commits

**Found by** [the timing of `latest_by`](../runs/what-latest-by-costs.md). Two builds of three had a commit of over 600 ms, against about 50.

**Cause.** It was not the build. Once a minute `PeakKeeper` looks for the highest ranks, and the benchmark's build begins about a minute after the term. That search sorted each shard of `RecentRanks` under its monitor, for 2 s of CPU in all.
It let go between shards, but a monitor goes to whoever asks next, and that was the search again. A recording showed a commit waiting 733 ms there. The steps of a large commit's `absorb` had the same flaw.

We had first suspected the shards' growth, which comes for all at about the same time. It did not show in the recording.

**Fix.** The lock is fair. The search carries its floor from shard to shard, so it takes only the few entries above that, and sorts them outside the lock.

Each row is one run of this, with `--server-jvm=-XX:StartFlightRecording=filename=s.jfr,settings=profile`, on four cores of a busy machine. The two changes were not timed apart, but fewer samples can only come from the second.

```sh
bin/tidemark bench job --latest-by --seed SEED --rows 10000000 --rate 2 --warm-seconds 15 --idle-seconds 25 --hold-seconds 25 \
  --lookup-seconds 4 --no-verify --list-commits --server-heap-mib HEAP --worker-heap-mib 2000
```

| Code | Seed, heap | Longest wait of a commit for that lock, ms | All such waits, ms | Samples in the search | Longest write before and during the build, ms |
| --- | --- | ---: | ---: | ---: | --- |
| Before | 7101, 4000 (worker 3000) | 198 | 880 | 97 | 105, 247 |
| Before | 7102, 8000 | 733 | 2,622 | Not counted | 69, 242 |
| After | 7102, 8000 | 60 | 612 | 11 | 83, 67 |

The waits are of the whole run, but in the first row only from the ingest on. The last run also had all other changes of that day.

**Cost.** A fair lock is slower to hand on, and a commit takes it once for 4,096 keys.

**Tests.** `RecentRanksTest.commitsGoOnWhileTheHighestAreGathered` fails without the fix. Its other test holds the search to the same answer as before. Nothing tests the fairness.
