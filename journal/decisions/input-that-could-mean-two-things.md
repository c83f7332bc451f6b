# Input that could mean two things

Six reports had one shape: a value was read in a way that nobody had asked for, and the command succeeded.

| Input | What happened |
| --- | --- |
| `007` after `table create --from` had seen `7` | It replaced the row of 7. |
| Our CSV, saved again by pandas | `'+4420` became a second key beside `+4420`. |
| 09:00 with a zone in one file and none in another | Two values an hour apart, and a type that depended on the files' order. |
| Seconds and nanoseconds after one plain number, or beside a time of day | One second was 1 and 1,000,000,000. |
| A new level `depot=LHR` after a compaction | Its value was dropped. |
| A file of `id,status` | It wiped the postcode. |

The last three each had a guard that looked for evidence in the table's files, and passed when it found none. Evidence gets compacted away. The table now remembers: its guessed columns, the columns that it began with, its units and the levels that it passes over.
`InputRules` holds the checks, and the command, uploads, commits of files and lookups all call it.

## The apostrophe

Three fixes in a row hid a flag in the bytes: spare quotes on a line, one quoted name in the header, one lone line feed. Any program that saves the file again removes the flag and keeps the apostrophe, so the scheme failed where it mattered.

| Option | Trouble |
| --- | --- |
| No guard by default | A postcode of `=HYPERLINK(...)` runs in a spreadsheet. |
| Always remove it when reading | Another program's `'+4420` and `+4420` become one key. |
| A visible mark, such as a first line of comment | Every reader of our CSV would have to skip it, and pandas drops it too. |
| **Guard by default, and never guess when reading** | Chosen. It removed about 300 lines. |

The price is real: a scan that has such text needs `--guarded-text` to be written back, which 0.4.0 mostly did not. Output no longer holds back its first 1,000 lines.

## Guessed types

Making every guessed key a `string` would have been shortest, but then the same rows as Parquet or JSON no longer fit. Refusing `007` in every `long` would refuse the padded ids of a table whose owner declared a number. So the command tells the table which types it guessed.
Tables that 0.4.0 made with `--from` have no such note, and nothing tells them from declared ones. Counting them as declared let `007` replace `7` there. Counting them as guessed on every route would stop running writers of padded ids in the middle of an upgrade.
So the command, which made those tables and whose user reads the message, takes a `long` in the key for a guess. At first programs were spared. That left a silent loss in exchange for a refusal that loses nothing and that one command lifts, so every route now doubts a number in such a key. Outside the key, `007` replaces nothing, and is the number that the column's type says.
`7.0` and spaces around a number still mean 7 everywhere, since data frames and spreadsheets write them so. `1e3` was never a `long`.

The way out is a setting of the table and not an option of each request. That needs no change to a running writer, and no new argument on each of five routes.

## Missing columns

Keeping the older values would need a read for each row, and writers never read. I also weighed refusing only when an existing row would lose a value. On a table with no key index that is a scan for each upload, so it needs a limit, and a writer would begin to fail on the day that the table passed it.
The rule is therefore about the file: it must have the columns that the table began with, and any added ones up to its last. Four of our own tests wrote a few columns out of convenience, so some users' scripts will meet this too.

I first refused on every route but JSON Lines over HTTP, whose writers omit nulls, so that the refusal would come at random. Then an outside script that was written to the manual of 0.4.0 failed: it uploads Parquet without the partition's column.
For a while all of a program's Parquet was therefore let through, which gave up too much: that script needed only the column that the table's own files keep in their paths. Now only such columns are spared, and they still become null.
JSON Lines over HTTP is refused only once the owner has asked for it.
For a table of 0.4.0 nothing says which columns were added. The command, imports and CSV refuse a gap before the file's last column there, which no added column explains. A program's Parquet passes, since its writer may be running through the upgrade.

All three exceptions still wiped values in silence, so the search that I had rejected came back, for just that input (`ReplacedValues`).

| Option for the exceptions | Trouble |
| --- | --- |
| Refuse by the file's columns there too | It stops every sparse JSON writer that only inserts, at random, and every writer of an old table that predates an added column. None of those loses anything. |
| Search inside the commit | It closes the race with other writers, but puts reads before the lock and needs a new field in parts. |
| **Search at the upload, and refuse if that is too much** | Chosen. Whole rows cost nothing. A value that another writer commits after the upload is replaced, as by any later write. |

The limit that I had feared is real, but it ends in a message that names three ways out. The parameter lies in the content type since 0.4.0 ignores it there, so a writer can get it before the upgrade.
An old table notes its count of columns when the next one is added, so running writers survive that. Iceberg's writers fill a missing column with nulls themselves, and no server can tell that from a null that was meant. Only `add_files` brings files that lack one.

The search is a read, and at first passed a read's errors on. In the history of an upgrade, five commits got `expired` because a cleanup overtook their search, and a dropped index would have given `not_found`. Both now give `unavailable`, which writers repeat.
A pin would have cost each search two records. The same history had 21 refusals that the manual describes, so the judge now works out when one is due.

## Units

We had recorded no unit beside plain numbers, for fear of shutting out the files that match them. That let every later unit in. The first unit that is offered is now recorded, and a wrong one gives a refusal, which loses nothing.
A time of day is stored as microseconds since midnight, so it counts as a duration of that unit. It needs no kind of its own.

**Tests.** `UnclearInputTest` and `RowFilesTest`. Six cases of the latter tested the hidden flag, and `anApostropheThatCouldBeTheGuardIsNeverGuessed` took their place.
`ImportedValuesTest.aTableWhoseUnitIsUnknownIsNotHeldToALaterOne` demanded the mixing of units, and `UnclearInputTest.durationsKeepToOneUnitAfterAPlainNumberOrATimeOfDay` replaced it.

**One guard went too far.** The search for replaced values also refused a program's Parquet that had exactly the columns of the table's own files, whose other columns are in paths. That is how a producer of such files uploads, and it worked in 0.4.0.
An older script's set-up showed it. Those columns are null again for that one route, until the owner sets `--missing-columns refuse`. The command, named files and JSON are still guarded.
`UnclearInputTest.aProgramMayLeaveOutOnlyWhatTheTableKeepsInPaths` expects that again.
