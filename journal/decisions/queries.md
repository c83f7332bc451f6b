# Queries

**The problem.** A lookup took one condition. "This postcode, since last week" needed an index as large as the table, and "the latest event of each of these shipments" a call for each. A trial as a new user found both.

## One order, whatever the plan

A client that loses its server asks another for the same instant, and skips the bytes that it has. So two servers must give the same bytes, though their estimates differ after each merge of runs.

| Option | Verdict |
| --- | --- |
| No promised order without `order_by` | A covering index would stream in its own order. But a page token or a resumed reply would have to carry its plan, and fail when that index is dropped. |
| **A total order: the terms, then the address** | Chosen. |

That paid three more times. A page token is only an address, from which the next page fetches the order's values, so it leaks none. A plan can give up half-way, and another goes on after its last row. And tests compare whole lists.
It costs a sort for a covered answer with no order, and the handling of ties: an index gives them by its further columns, and backwards when descending. A walk sorts up to 4,096 ties, and hands a value that has more to a query of its own, which may walk the same index one column further.

## Where the rows come from

Each source is a lookup or a scan at one pinned state (`PinnedRead`), so queries have no code for liveness, the overlay, debt or recovery. The first 150 simulated seeds passed with no change, as did the first comparison with DuckDB.
Calling the public `lookup` with `at` would have needed no seam, but each call confirms the log's end again: a round trip for each step.

Indexes are combined in the lookup's own windows of addresses. A union fills one window. An intersection fills one from its smallest part, and keeps what the others also offer, so it holds only that part. Bitmaps of each whole part would need memory in proportion to the largest.

## Estimates

A plan's `MatchFinder` counts entries up to a cap, which cannot tell 30,000 from 3 million. Directories alone cannot tell one row from 8,000. `RunReader.estimate` adds up whole blocks from the directories, and counts when that gives under four blocks. It samples 16 of a long list's values. Nothing is estimated when only one index applies.
A further index is intersected if its entries cost less than the fetches that it saves. A fetch is priced at 48 to 4,096 entries, by how sparse the rows are. Those constants are guesses, checked only against [the timings](../runs/queries.md).
Matches may all lie at the far end of an ordered index, which no estimate shows. So a walk has a budget of a quarter of the other plan's rows, and then changes over.

## Sorting in bounded memory

| Option | Verdict |
| --- | --- |
| Spill to the server's disk | Linear, but it needs a format for rows, puts erasable values on disk, and the simulation has no disk. Not built. |
| Refuse past a size | Users could not page through a large order. |
| **Keep the lowest rows that fit, and read again for the rest** | Chosen. One pass under a limit, and quadratic past the window. |

`limit_by` is the same operator, keyed by group first, which drops a group's later rows as it trims. A second one restores the order. So any number of groups fits, where a hash table of counts would not. That table is used only behind an ordered index under a limit, and gives way when it is full.

**A wrong guess:** that a sort should always hold keys alone, and fetch rows afterwards. In sorted order each batch decodes every page again. With no limit it now holds whole rows if they fill at most four windows, with their flat values packed as bytes.

## Scans

The first scan made a row of each line and tested it, on one thread. `FileTest` takes each term's keys from the pages, as a build does, and joins bitmaps, four files at a time. It falls back to rows for over 16 comparisons, or an unreadable value that may be in a dead row.

## One filter

`ColumnFilter` and its five records are gone. `Filter` has `and`, `or`, `not` and one leaf: a term with a lookup's `Condition`. Lookups and deletions are such a leaf, and all compile to `KeyRanges`, so a row's test and an index cannot disagree.
The design review also wanted `Condition` and `RowCondition` deleted. `Condition` stays as that leaf's content, since a lookup compares tuples, which no filter of single terms says as cheaply. `RowCondition` is the stored form of a deletion's ranges in a released format.
`x > 5` and `x <= 5` could be written with `not` and `or`, but would then hide a range from a composite index. So ranges gained `above` and `through`.

## SQL

The command parses it, and the server takes only JSON, so no server runs a backtracking parser on a caller's text. JSqlParser 5.4 is one jar with no dependency, and adds about 40 ms to the command with the archive of classes. Calcite's and Trino's parsers each bring Guava and more, and were not timed.
It has no `a[]`, so that is swapped for two characters that a name may have. It accepts far more than we do, so each node that is not known is refused. DuckDB gets the same text in the test, which checks precedence too. That found that its token for `X'00'` includes the following space.
