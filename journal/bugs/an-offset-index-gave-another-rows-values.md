# A flipped bit in an offset index gave another row's values

**Found by** an outside test of imported files. A lookup gave row 31337 with the name of row 31336, although every page had a checksum.

**Cause.** No checksum covers an offset index. A fetch believed a page's first row, and never compared the page's rows with the number that the index implies.

**Fix.** Before a fetch returns, each span that it has read must end at the row where the index starts the next. A changed first row alters the length of both
spans that it bounds, so whichever is read notices.

The first draft missed one case, found by working through the flips on paper. If a first row becomes equal to the next one, the page looked empty and was joined to the span *after* it. That shifted
the span's rows by a page, and the last span could not notice, because reading stops at the chunk's last row. A page that looks empty now joins the span *before* it.

**Cost.** None for a span of one page, which is the usual case. A chunk under 8 KiB is decoded to its end.

**Test.** `FlippedBitsTest.anOffsetIndexNeverGivesAnotherRowsValues` flips every bit of three columns' indexes. It fails without the fix.

Several first rows that all move by the same amount would still pass. One flipped bit cannot do that.
