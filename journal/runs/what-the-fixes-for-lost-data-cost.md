# What the fixes for lost data cost

Release 461ac376 and 877599d8 ran by turns, three times each, on 32 cores of an AMD EPYC that ran nothing else. Every checked answer was right.

    tidemark bench build --together --store-delay --rows 20000000 --workers 2 --rate 3 \
      --idle-seconds 10 --warm-seconds 5 --ready-seconds 5 --min-commits 100 --unaware-percent 0

| | 461ac376 | 877599d8 |
| --- | --- | --- |
| Import, s | 1.41, 1.14, 1.14 | 1.67, 1.39, 1.47 |
| First build of both indexes, s | 3.60, 2.35, 2.73 | 3.15, 2.95, 3.03 |
| Median of that run's builds, s | 3.60, 2.37, 2.73 | 3.82, 3.85, 4.16 |
| A write with no build, p50 in ms | 189, 200, 208 | 194, 198, 203 |
| A write during builds, p50 in ms | 220, 214, 212 | 197, 205, 208 |
| The same, p99 of 101 to 160 writes | 420, 470, 354 | 347, 387, 395 |

The import took about 0.3 s longer, and a run's median build was slower in all three turns, by 6 to 62%. Writes did not change. We did not find which fix costs the builds that time.

Each turn was to go on with `bench lookup --store-delay --servers 2`, but our limit of 110 s for a turn ended it in all three of the new code's turns, and in one of the old. So **lookups are not timed**.
They must be slower there: [a panel on one machine no longer vouches](../bugs/a-panel-outlived-its-end.md) for a fresh read, which then asks the store.
