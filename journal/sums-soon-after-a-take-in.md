# Sums soon after a take-in

## The problem

A file with no page CRCs is guarded only once it has [its digest and sums](a-flipped-bit-in-an-import-gave-another-value.md). Release 0.4.0 took them at 256 MiB a minute, which leaves a terabyte open for three days.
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

## Left

A bit that flips in the first seconds, or during the builds, is still not noticed. `known-bugs/operator/46` kills the node at once and still fails. With a wait of 14 s before the kill, its scan fails as it should.
The tests are `FirstSumsTest`, `BudgetTest` and `RottenImportTest`. I did not time the pass.
