# Sums soon after a take-in

## The problem

A file with no page CRCs is guarded only once it has [its digest and sums](../bugs/a-flipped-bit-in-an-import-gave-another-value.md). Release 0.4.0 took them at 256 MiB a minute, which leaves a terabyte open for three days.
It read each file once for the digest, once to decode its pages and once for the sums. It also digested files with CRCs and files on S3, where a flipped bit is noticed anyway. Followed tables had no such upkeep at all.

## Options

| When | Verdict |
| --- | --- |
| At the commit, for all files or up to a budget of gigabytes | It delays the take-in, and a budget leaves the same gap for the next size. Rejected. |
| Right after the take-in | It runs between the import and the first build, and between two builds. They then share the disk with a read of the whole table. Rejected. |
| **Once the table has had no build for 10 s, on half of the slots** | Taken. A build that begins later waits for no slot, and ends the job after the tasks that are running. |

The job skips files on S3 with no request, and marks a file with CRCs after a look at its first page header. Any other file is read once. The decoder of pages reads through the same pass, so a file that is already broken still gets no digest.
A cursor over file ids keeps the work to the new files. A table does not rest while the job has any, or with many tables open it would have closed after 5 s and never begun.

## Cost

A digest was also the proof by which `repair` accepts a restored file that has deleted rows. Files with CRCs, and those on S3 whose ETag is no MD5, now have that proof only after `repair --digest`. That command still reads a file up to three times.

## A second attempt at the gap

`known-bugs/operator/46` flips a bit just after the import's reply. pyarrow writes exactly those 5,603,089 bytes if it is given the other value: the two files differ in that one bit, with the same footer and page headers.
So only a read of that byte before the flip can tell them apart, and a take-in may read 4 MiB.

I flipped 1,000 random bits, one at a time, in the pages of each of three files of 20,000 rows, and read them with pyarrow.

| File | A decoder fails | A column's bounds move | Other values, and no sign |
| --- | ---: | ---: | ---: |
| Five narrow columns, snappy | 275 | 31 | 694 |
| The same, zstd | 179 | 83 | 737 |
| Ascending ids, plain | 0 | 775 | 225 |

| Option | Verdict |
| --- | --- |
| Hold each value to the footer's bounds | I had expected it to catch most flips. On ordinary files it catches at most a tenth of those that decode, and it would stop sound files whose writers got their bounds wrong. Rejected. |
| Put the change time into a folder's ETag | It sees the script's write, but rot does not move that time, and `chmod` or a new link does. Rejected. |
| An allowance of 8 MiB | It passes the script, and no file that is a little larger. Rejected. |
| Sum the chunks that a build reads anyway | It guards 0.6% of a wide file, about ten seconds before the pass guards all of it, for a second stored form of sums. Rejected. |
| **One task a minute while builds last** | Taken. A throttled build of days left every file open for those days, which was our own choice. A job of 200 s reads at most three of the customer's 240,000 files more. |

## Left

A bit that flips in the first seconds, or before its file's turn during builds, is still not noticed. `known-bugs/operator/46` kills the node at once and still fails. With a wait of 14 s before the kill, its scan fails as it should.
The tests are `FirstSumsTest`, `BudgetTest` and `RottenImportTest`. I did not time the pass.
