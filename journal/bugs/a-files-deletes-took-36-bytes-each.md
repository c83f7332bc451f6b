# One file's deleted rows took up to 36 bytes of heap each

**Found by** a review of [an earlier fix](many-deletes-killed-a-worker.md). At that rate a worker with the documented 2 GiB cannot fold much over 50 million deletes of one file.

**Cause.** A deletion vector was two plain arrays, of 12 bytes a row. Each stretch of the delete log copied them, and encoding copied the result several times.

**Fix.** `PackedLongs` holds blocks of 1,024 numbers in as few bits as their spread needs. A vector keeps the number of live rows before each dead one, so dense deletes take almost nothing.
Appending shares the earlier blocks, and the stored form is written once, at its exact length. That form is unchanged.

**Cost.** A search in a vector unpacks each number that it compares. Not timed.

**Tests.** `DeletionVectorTest.mostOfAFilesRowsTakeLittleMemory`, and `agreesWithAMapWhateverTheOrderAndTheWidthOfItsInstants`.

**Left.** The stored form takes at least 2 bytes a dead row, and is read and written whole. `known-bugs/operator/62` shows that on a small server. Lifting it needs a stored form in chunks, which 0.3.0 could not read.
