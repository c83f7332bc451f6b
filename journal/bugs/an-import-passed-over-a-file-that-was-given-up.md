# An import passed over a file that was given up

**Found by** a tester of the operator's tools. A file was given up and later found again. An import of its folder said that all were taken, and its rows stayed missing.

**Cause.** Cleanup remembered it like a file that compaction had replaced, whose rows are still in the table.

**Fix.** `repair --give-up` marks the path among the versions of released files, and an import that meets it is refused with the step to take. A file that was denied, or rotten under its old ETag, gets no mark, since imports of its folder work today.

**A wrong guess.** I first only stored a version that no file equals. Cleanup stores the true one too, which a file that is moved back does equal.

**What remains.** There is no mark below feature level 5, or if the server dies just after the record. An import then [names the file in a warning](an-import-was-silent-about-files-that-it-could-not-judge.md).

**Test.** `UnclearInputTest.aFileThatWasGivenUpAndIsBackIsNotCalledTaken`.
