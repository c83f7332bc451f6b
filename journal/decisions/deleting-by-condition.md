# Deleting by condition

**The problem.** Nothing could drop a day, or delete from a table with no key. Looking keys up and then deleting them removed a row that had been written again in between.

## Which rows

A deletion must choose its rows at one instant, and kill them at a later one.

| Option | Verdict |
| --- | --- |
| Make the two the same: catch up with later files, and end only if no commit came meanwhile | A try takes four round trips, so at 6.7 commits a second two in five would pass, and at 67 none (arithmetic). Holding writers breaks a promise. |
| Store the condition, and have each reader apply it | It takes effect at once, but covered lookups and counts would have to read the column. Every reader would get a fourth rule of liveness. |
| **Search the files of its first instant, and kill by position** | Chosen. A later write has another position, so it is safe by construction. |

The search ignores liveness: a match that is dead already keeps its earlier instant. So a file's result depends on nothing but its bytes, and settling may run beside it. Progress is a file id and the matches so far, kept in a pin that outlasts a fence.

## How they die

| Option | Verdict |
| --- | --- |
| A run of the delete log | The record would be small. But the log is read only up to the last round of settling, and a table with no key has no rounds. |
| Remove the file and add it again with a vector | A new id is debt for every index. |
| **Grow the vectors in one record** | Chosen. Readers need no change. A file whose rows all match is just removed. |

A vector holds instants, and the record's is not known until it is written. So the job picks one ahead, and the record skips to it, as a followed table's do. If commits have passed it, only the vectors are written again, with a longer lead.

## What it broke

Until now a vector held only deletes up to its file's `foldedThrough`. Three places relied on that, and `VectorRef.deletedAt` now tells them otherwise.

- Folding kept a vector that had not grown. But a row that was replaced at 10 and deleted at 20, before its round of settling, would then have been live at 15.
- Index entries were erased only up to `foldedThrough`, which never moves on a table with no key.
- Cleanup took a plan's copy of a file for outdated while a retained instant still had its rows.

Seed 463 then showed that this test of a copy could turn false again: each new delete or fold of a file excused all its older copies, so a file that kept losing rows kept copies of erased ones. Upserts could do the same. Cleanup now reads the vector of such a file.

Seed 2165 showed the same kind of fault in the second. Entries were erased up to the horizon while nothing was left to fold. After more upserts, the next rewrite recorded the earlier `foldedThrough` again, and `verify` missed the entries that were gone. That instant now never falls.

## Compaction

Positions must not move under the search, and a compaction that began earlier must not bring rows back. My first design ended every running compaction, so frequent deletions would have starved it. The second waited for the running round, which can take minutes.
Now a compaction's record is refused while a deletion holds an input, or if an input has a deletion that the output lacks. The job waits and carries those deletes over, as it does for a keyed table. It gives its output up only if an input was removed, or after 10 s in the background.

## An id that is used twice

At first a second condition under one id got a plain success, and the command said that its rows were gone, though they stayed. For an erasure that is a wrong answer.
The receipt of the condition already existed, so the reply now says `repeated` unless it was taken at that instant, as a commit's does. The receipt had left out the column.

## What it must refuse

- An empty prefix, as from a script's unset variable, deleted every row that had a value, though a range with no end was refused for just that.
- Lookups refuse a column that holds times of day in two units. The search does not go through them, so "from two o'clock" in microseconds took one o'clock in nanoseconds. It now makes the same check.

## Costs and limits

- A table that is never deleted from pays nothing but a look at its pins for each compacted file.
- The last record has an entry for each file that loses some of its rows, and applying it takes the lock, as an import's does.
- An index only picks the files. Their column is then read, which for one key is more than the entry's position would need, but is the same code for hash indexes, debt and no index.
- A footer's bounds and its count of nulls are believed, as plans believe them.

**Tests.** `DeletesTest` and `DeletionTest`. Two seeds in five have deleters, `DeletionMutations` removes the rules, and the history check prunes a table of its own.

## The guard looked at the spelling

An empty `prefix` was refused by its JSON text. A trial sent `"prefix": [""]`, as a client that always sends arrays would, and every row that had a value was deleted. A space under `no_spaces` got past it too.
The guard now judges the parsed value, after the term's functions. It stays in the route, since the simulation rightly gives the engine such conditions.
