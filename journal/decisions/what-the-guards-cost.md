# What the guards cost

The command and the latest runs are in [the manual](../runs/figures-before-0.5.md#what-the-guards-cost). An earlier set, taken once the fixes for lost data were in, had the worst lookup that we saw:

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

## Before the last fixes

Reads then gained a look at the witness, and commits of files a footer for each file. In the manual's runs, the cores of the second pair waited for 584 s and 138 s, and the builds' times were not kept. This set came before:

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Import, s | 0.24, 0.26, 0.33 | 1.85, 2.00, 2.30 |
| Both builds, s | 8.3, 9.2, 9.9 | 10.7, 11.8, 12.3 |
| Commit call p50 with no build, ms | 16.1, 16.3, 17.9 | 15.9, 16.1, 16.2 |
| Commit call p99 with no build, ms | 46, 47, 53 | 61, 65, 68 |
| Commit call p99 during the builds, ms | 39, 49, 50 | 58, 70, 77 |
| Key lookup p50, ms | 9.3, 10.3, 13.9 | 10.9, 11.0, 11.7 |
| Key lookup p99, ms | 32, 35, 65 | 35, 36, 42 |
