# What the guards cost

The command and the latest runs are in [the manual](../docs/performance.md#what-the-guards-cost). An earlier set, taken once the fixes for lost data were in, had the worst lookup that we saw:

| Three runs of each, by turns | 0.3.0 | With those fixes |
| --- | --- | --- |
| Import, s | 0.23, 0.26, 0.36 | 1.35, 1.48, 1.89 |
| Both builds, s | 10.4, 10.9, 11.5 | 9.2, 9.4, 10.2 |
| Commit call p50, ms | 16.7, 16.9, 19.2 | 15.5, 16.5, 17.8 |
| Commit call p99, ms | 43, 50, 51 | 82, 100, 100 |
| Key lookup p50, ms | 10.6, 13.9, 15.4 | 9.6, 11.8, 17.8 |
| Key lookup p99, ms | 36, 50, 60 | 33, 42, 85 |

A second set, before the fixes to erasure, damage and checksums, had imports of 1.46 to 1.96 s and a commit p99 of 87 to 101 ms, against 48 to 60.

We did not time the fixes one by one. Our guess for the commit p99 is the 5% of writers that commit files, whose text is now read.
The figure for importing 30 billion rows is from before that check, and will not hold.

## After the last fixes

Reads gained a look at the witness, and commits of files a footer for each file. The same command ran again, by turns. The host was busy during the second pair, whose cores waited for 584 s and 138 s, and this set did not keep the builds' times.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Import, s | 0.3, 0.2, 0.2 | 2.8, 3.1, 2.5 |
| Commit call p99 with no build, ms | 76, 100, 71 | 96, 276, 95 |
| Commit call p99 during the builds, ms | 76, 247, 80 | 99, 148, 103 |
| Key lookup p50, ms | 14.5, 939, 10.9 | 13.6, 22.3, 13.1 |
| Key lookup p99, ms | 45, 3,436, 42 | 41, 150, 46 |
