# An import was silent about files that it could not judge

**Found by** testers of [two earlier](five-things-that-cleanup-lost-sight-of.md) [fixes](an-import-passed-over-a-file-that-was-given-up.md) (`journey/71`, `journey/80`, `journey/81`). A repeated import said that it had taken all files, though one had been rewritten, or was given up and back.

**Cause.** Below feature level 5, cleanup keeps no version of a file that it forgets. The import compared times, and took a file with no later time for unchanged. That misses a rewrite which keeps its time or comes before the cleanup, and a file that is on no list.

**Fix.** A file is now passed over in silence only if a version from its commit proves it the same, or it has no rows. The listing gives all others as `unverified`. The command names them in a warning, and the Java client logs them or hands them to its caller.

Two cases had evidence that went unused:

- A purge writes a list anew, which moved its time past the rewrite. The list's witness keeps the first time, so that file is now refused.
- Cleanup stored the true version of a file that was given up, which then vouched for it if the mark was missing. It now stores none for a file that a repair expired.

| Option | Why not |
| --- | --- |
| Take such a file again | It doubles the rows of an unchanged folder. |
| Refuse the import | Every job that imports a compacted folder would stop at the upgrade. |
| Warn once, and then store the version | A lost reply or a mere look at the listing would use up the warning. The version is still stored, and shows later changes. |
| Compare the file's rows with the table's | Later upserts and deletes make an unchanged file differ too. |
| Store versions below level 5 | It changes an object that earlier releases read, and says nothing of the files that they forgot. |

**Cost.** An upgraded table's imports warn for as long as such files lie in the folder. The table no longer reads them, so they can be moved. Those of up to 64 KiB are read to see whether they have rows: once at level 5, and by each import below it. Each list costs one more look, at its witness.

**Left.** The rows of a named file are not taken until its owner gives it a new name. Nothing can do that for them, since the old bytes are gone and the receipt holds only the path.

**Test.** `RepeatedImportTest`. A server's death before the mark is not staged. The test reaches the same state by giving the file up below level 5.
