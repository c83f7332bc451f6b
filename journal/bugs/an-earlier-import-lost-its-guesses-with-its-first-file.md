# An earlier import lost its guesses with its first file

**Found by** [the earlier fix](an-earlier-import-took-007-for-7.md), which left it. After a compaction and a cleanup, `007` became 7.

**Cause.** The first file's entry was the only sign that the types were guesses.

**Fix.** Cleanup records the guesses before it forgets that file.

**Cost.** One record, once, in such a table. A `--declare` at that very moment may have to be repeated.

**What is left.** If an earlier release has already forgotten the file, the table is like one that was created with declared types and then imported into, where `007` must be 7. A numeric key is guarded in both. Later, [the migration](what-earlier-releases-left-in-the-store.md) took both for guesses, and replaced this fix.

**Test.** `UnclearInputTest.anImportOfAnEarlierReleaseStaysGuardedOnceItsFirstFileIsForgotten`.
