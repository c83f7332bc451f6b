# An older Delta table confused two spellings

**Found by** reading [the fix](a-followed-table-differed-from-its-source.md) of `lakes/02`, which only tables that began at level 5 got. In the others, a removal of `%C3%BC` still took the file `ü`.

**Cause.** Their files carry no hash of the logged text, and a new rule would have unmatched them all.

**Fix.** At level 5 the follower lists the current version once, and one record gives the files their new spellings and the table its new rule. Two records would let a crash leave them at odds, and a restated file would then double its rows.
Until then, a commit that mentions a known file with any sign that writers may escape is followed by comparing the whole version. That cannot cover `%3D` for `=`, or every partitioned table would pay it.

**Cost.** One list of files for each such table. Below level 5, one for each such commit. No file is indexed again, and no version expires.

**Test.** `DeltaFollowingTest.aTableThatBeganBelowLevelFiveTellsTwoSpellingsApartToo`.

**It stayed open below level 5,** until [those levels went](a-table-at-level-4-confused-two-spellings.md). We looked again, by reading only. Either mention can be the escaped one, and below level 5 neither a file of the table nor the reply of an older worker has the logged text. A flag that the log has no `%3D` would take a whole list on the sequencer in each term, since an older sequencer would not keep it true. Comparing the whole version for each removal would make large partitioned tables fall behind during an upgrade. Level 5 has neither cost.
