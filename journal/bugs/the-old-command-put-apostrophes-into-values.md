# The old command put apostrophes into values

An outside test found it (`stores/19`). 0.4.0 knew a guarded line of CSV by its quotes, which the server no longer wrote.

**Fix.** Such a line has all its values in quotes again. The old command then removes the apostrophes, or asks which is meant. The mark in the header, which needed output to be held back, stays away.

**Test.** `RowFilesTest`.
