# What earlier releases left in the store

Each of these was fixed for new data, and stayed for old. [The migration](../decisions/migrating-at-open.md) mends the old data.

| Shown by | What happened | The step |
| --- | --- | --- |
| `journey/90` | `007` became 7 in an imported table whose first file had been forgotten. | All numbers of a table with no complete note count as guesses if it has a receipt of any file. Receipts are kept for good. |
| `operator/91` | A purge did not name an original that had been joined and forgotten. | The allowed places are listed once, and paths are matched with the receipts that nothing accounts for. If some stay unmatched, purges say that they cannot tell until an operator deletes the mark. |
| `stores/91` | Commits of files failed while a data store with old receipts was away. | Such runs are written again in the main store. |
| Reading | A table that was dropped below level 5 gave its instants to the next of its name, also with no entry lost. | Each dropped table in the catalog gets its witness. All of a name count, since each began at zero. |
| Reading | A followed file with field ids that 0.3.0 took in gave its own value, and not its partition's. | Such files are bound again, and only those whose values differ are indexed again. Reads of the table are refused until then. |
| Reading | Times of day in two units went unnoticed if none of 64 sampled files had a time. | Every footer is read. A table with no other unit gets a note, and is then spared even the sample. |

**Cost.** Owners of old tables that were created with declared types and then took files must `--declare` a column before it takes padded numbers. An old table with no key whose originals have been deleted, or that Iceberg clients have appended to, gets the mark though nothing is left.
The search ends after 5 million objects of one place, and then leaves the mark too.

**Ended later.**

- If the owner ran `--declare` under 0.5.0 on a table whose first file was already forgotten, that release called the note complete. [However young such a table looks](a-declaration-hid-an-earlier-tables-guesses.md), its numbers become guesses again, the declared ones too, since the declaration listed every column that no path names. The id `-1` in the note says that this is done. A note of its own would have shown as a property on nodes of 0.5.0.
- A file that 0.3.0 may have bound wrongly, and that the source has since removed, cannot be bound again. The snapshots that have it expire.

**Tests.** `EarlierDataTest`, `TimeUnitsTest.everyFooterCountsAndOnlyATableWithNoOtherUnitIsSparedThem` and `FollowUpgradeTest.filesWithFieldIdsAreBoundAgainAndNotReadUntilThen`. The three scripts run the real earlier releases.
