# Auditing the history check

The check was written beside the code that it judges. Someone who wrote neither read each rule against the manual, and asked which wrong reply it would pass. [The list of promises](../../history-check/PROMISES.md) is the result, and says what is still let through.

## What it let through

| A wrong reply that passed | Now |
| --- | --- |
| `expired` for a followed snapshot after any later expiry or rollback, even one that kept it | The source must have lost that snapshot. A rollback excuses none that has been read. |
| A followed read that went back behind an earlier read, while the source's commit was under way | Reads are ordered among themselves. |
| `not_found` from a followed table's index | Its drop must have been sent. |
| `expired` for the latest instant, for its later pages or for any plan, and 404 for any plan | They are held to the retention. |
| Early expiry by as much as the clocks were moved, which was more than most retentions | One second, whatever the clocks do |
| An answer with a limit that skipped rows, if its last page was never read | The rows that it left out must come after those that it gave. |
| A timeline with a commit missing, and an address that came twice | Both fail. |

## What it never tried

- The table that was deleted from had a key, no index and no lookups. Now there is one with no key too, and both have builds, readers, purges, and conditions on fields, lists and functions.
- No lookup was descending, and no index had nulls or a list in its second column. Followed tables had no `verify`, counts, ranges or functions.
- No connector ran. `--engines` adds Spark with the extension and the connectors' plan client on both sources, and PyIceberg and the Python client on own tables. Plans are compared with the files and positions that the source's writer reports. Each engine must be served in the end, since one that always falls back would pass.
- A suspended server always woke with its store in reach. `suspend-without-store` and `suspend-most` wake one or two with stopped clocks and no store.
- A run passed with no Delta read and no deletion if the level rose late. `--require` fails it.

Spark takes over a core, so the engines and the new faults are in `history-check/all` and not in CI.

## False alarms

- PyIceberg lacked a row of its snapshot. It plans the latest snapshot unless it is given an id, as the manual says.
- PyIceberg 0.11.1 gave an empty list for a null list of structs. It does the same on a plain table.
- A Delta table was refused after another table had reached level 4. With the check's delay of one second, the level rises while a fault hides the last old node, which then comes back. The client now repeats the request. The judge allows that refusal only until 6 s after the last restart, plus any error of the clocks. An unknown field or route had the same allowance, which a moved clock stretched over the whole run. It is now excused only before the last restart, and on a server that has not yet understood one.
- Once the load went on for eight minutes after the faults, until a second SIGTERM. Python runs a signal's handler only on the main thread, which slept on a lock, and we take that to be the cause. It now wakes twice a second.
- In that run 3,716 checks of the timeline failed. All times after one moment were 63 s ahead of the recorder's monotonic clock, and so was the record's own file: the machine's clock had been set. The rule stays, and the recorder now says when that has happened.
