# A checkpoint held a part four times

**Found by** `ManyFilesTest` with a server of 112 MiB, after [another fix](a-short-listing-held-a-whole-folder.md). Two dumps of its heap had 25 and 27 MB of one checkpoint, in `CheckpointParts.writeIfLarge`. Cleanup writes one by the clock, so it meets another command in each run. A server of 128 MiB was also lost in an import, with no dump.

**Cause.** A part of up to 16 MiB was collected in a buffer that doubles, copied, and compressed into an array as large again.

**Fix.** It is compressed as it is written. Every release reads such a frame as a stream, so no format changed. Writing 8 MB allocated 32 MB, and now under 2.

**A wrong guess.** We first took the state's 80,000 names of key files for the tail's, and cut slices by the tail's parts. The server died as before: the tail had only 15,600, and the others were cleanup's garbage. That change was dropped.

**Test.** `CheckpointFormTest.aPartIsNeverHeldUncompressed`.

**What is left.** The server of 112 MiB now gets through the imports and the deletion, and died in `index create`. Cleanup was deleting 83,200 objects, whose names it holds all at once, and the heap had over 120,000 unpacked paths while a build divided the files. Neither is in an account of memory, so the margin of the test's 128 MiB is thin.
