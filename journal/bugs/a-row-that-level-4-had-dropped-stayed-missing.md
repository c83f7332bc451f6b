# A row that level 4 had dropped stayed missing

**Found by** reading the fix of `following/73`, and shown by `following/74`.

**Cause.** The rise to exact paths rewrote the spellings of the files that the table had. A file that it had already dropped for another spelling stayed out.

**Fix.** A followed version's listing now has a note that earlier releases did not write. A table whose position lacks it is compared with the source before it answers, and so are its earlier versions. The note is recorded with the comparison's result, so a crash only repeats the comparison.

**What failed.** The first fix counted the files while the paths were respelled, and kept the difference in memory. A crash lost it, and it missed the tables that 0.5.0 had respelled, as `following/77` shows.

**Cost.** No table shows whether it has been below level 5, so every followed Delta table is compared once after the upgrade. No file is indexed again.

**What was left.** One comparison mends the table, but cannot show that earlier versions lacked a file. [Now each is compared](an-earlier-delta-version-lacked-a-dropped-file.md).
