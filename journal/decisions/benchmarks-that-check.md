# Benchmarks that check every answer

A table of billions of rows cannot be copied for comparison, so the rows are made to prove themselves.

Every row that is ever written has a serial number, from which its key and all its values follow. Its `event_time` gives the
serial away, so each returned row is compared with what was written as it arrives, and only the serial is kept. After the
run a model replays the acknowledged commits by instant. It judges each answer at the answer's own instant: every row must
be live, match and appear once, and unless the limit was reached none may be missing. Postcodes are assigned by a shuffle
that runs backwards, so the model lists a postcode's rows with no copy of the table. It holds only the keys that were
overwritten, and shares no logic with the engine.

A run also fails if:

- a read of the latest instant misses a commit that was acknowledged before it began;
- an instant that is still retained gets `expired`, or a write or lookup fails for good;
- a lookup scans more files than stragglers can account for, or any at all once ingest has stopped and the debt is paid;
- after ingest, a key from an acknowledged commit gives the wrong row (each commit, or 10,000 spread over all, when the key index is ready);
- in `job`, an index differs from a full scan, or that scan's row count from the model's.

## Reading a report

| Field | Meaning |
| --- | --- |
| `ok`, `checked` | Whether every check passed; the answers and rows that were checked, and the first faults. |
| `seconds` | From the request until the index is ready. |
| `rows_per_second_per_core` | Rows of the backfill over `seconds` and all the cores that servers and workers may use (`--cores`). |
| `usage` | The servers' and workers' core-seconds and store traffic in that time, ingest and upkeep included, and their peak resident memory since they started. The writers' and MinIO's own work is left out. |
| `sorted_twice_percent` | The rows of all sorting tasks that began, over those that were recorded as sorted. |
| `index_bytes_per_row` | The index's size when it became ready, over the table's stored rows. |
| `commit_ms` | `write` runs from when a write was due until it was acknowledged, and includes making and uploading its rows. `call` is the commit call alone. Held commits are left out. A p99 needs a `count` of 2,000. |
| `outages` | For each kill, the durable progress before and after it, and the longest commit around it. |
| `lookups` | Latency from when a lookup was due until its last row, and until its first; the sums of the replies' statistics. |

`rise` repeats one cycle: an idle window with no index, and then builds of the key and postcode indexes at once, until they have taken 5 s. Each idle window is as long as
the builds before it. Between cycles it checks some lookups, drops the indexes, cleans up and waits a second. None of that is timed. A write counts in the window in which it was due.

| Field | Meaning |
| --- | --- |
| `rise` | The p99 of all treated windows over that of all idle ones, in `percent`. `low` and `high` bound its 95% interval, from 2,000 draws of whole cycles. |
| `verdict` | `met` if `high` is under 20, `missed` if `low` is not, and otherwise `undecided`. With under 20 cycles, or under 2,000 writes on a side, it is `too_short`. |
| `control` | The same figures for the second halves of the idle windows against their first halves. Its interval should hold zero. It has half the writes, so it is wider. |
| `stolen_percent` | The share of the time of the benchmark's machine that its host gave to others. |
| `builds.times_quiet` | The median time for each row under ingest, over that of three builds after ingest has ended. |
