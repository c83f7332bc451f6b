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

Each turn was to go on with lookups, but our limit of 110 s for a turn cut four of the six short. So those ran by themselves, with 065a3740 as the new code.

    tidemark bench lookup --store-delay --servers 2 --rows 2000000 --warm-seconds 6 --lookup-seconds 6 --unaware-percent 0

| 1,201 lookups of a key, ms | 461ac376 | 065a3740 |
| --- | --- | --- |
| p50 | 7.9, 5.9, 5.5 | 165, 181, 172 |
| p99 | 69, 55, 61 | 507, 516, 491 |

**That is about 25 times as long.** All nodes shared a machine, and [such a panel no longer vouches](../bugs/a-panel-outlived-its-end.md) for a fresh read, which then asks the store. This misses the budget of no request for a cached lookup.
A cluster on several machines should be as fast as before, but we did not time one.
