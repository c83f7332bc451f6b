# A declaration hid an earlier table's guesses

**Found by** reading. A table that 0.4.0 had imported took `007` for 7, if its first file was forgotten and its owner had run `--declare` for another column under 0.5.0.

**Cause.** That declaration called the note of guesses complete. The migration doubted such a note only if the header proved the table older than 0.5.0, and one with no key has no such proof. So it guessed that the table was young.

**Fix.** The test of age is deleted. Every note that 0.5.0 may have completed so is doubted once: the table took files, it has declared columns, and its first file is not an imported one that is still there. Its numbers count as guesses, and the refusal of `007` names `--declare`.
Any other note of 0.5.0 is marked as checked by the first new sequencer. Otherwise it would come into doubt years later, with the loss of its first file.

**Cost.** Some tables of 0.5.0 refuse padded numbers until their owner declares the column again. Among them are imported Iceberg tables whose first file is gone, since that import declares all columns.

**Test.** `EarlierDataTest.aNoteThatADeclarationCalledCompleteIsDoubtedOnceHoweverYoungTheTableLooks`.
