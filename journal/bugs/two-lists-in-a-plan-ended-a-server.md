# Two lists in a plan ended a server

**Found by** an outside test of the HTTP API (`api/01`).

**How it showed.** `a IN (500 values) AND b IN (500 values)` on an index of both columns ran a server of 1 GiB out of memory, by 32 plans at once or by one with 80 such alternatives. The table had four rows.

**The cause.** The planner made a key of each pair while it was still choosing an index. Its limit of 250,000 held for each alternative, counted no bytes, and nothing was claimed.

**The fix.** An `IndexProbe` now only names its conditions, and can say what its keys would take. The planner adds that up over the whole filter and claims it once, before it makes a key. If the sum is over an eighth of the heap, it lowers each probe's limit until it fits. A probe then uses fewer columns, or is left out, and the plan has more files.
The same count covers a list times one long value or bound. Alternatives that together list over 262,144 files more than the plan has are joined into one, since nobody fetches so many rows.

Claiming as each probe is made was the first idea. It lost because plans that hold a part and wait for more can all wait for each other.

**The cost.** The probes of a filter are worked out twice. On a heap under about 512 MiB, a list near the limit of 250,000 values may use no index.

**The test** is `ConnectorPlansTest.productsOfListsThatWouldFillTheHeapAreSoughtByTheirFirstColumn`, with `IndexProbeTest.whateverMultipliesTheKeysIsLeftOutOnceTheyDoNotFit`. The joining of alternatives has no test of its own.
