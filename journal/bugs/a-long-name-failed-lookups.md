# A long name failed the lookups of its index

**Found by** an outside test, with a column's name of 300,000 characters.

**Cause.** The header `Tidemark-Terms` repeats the names. A limit on names was the first guess, but the Java client failed at 10,000 characters too, and several terms or encoded letters add up.

**Fix.** Beyond 2,048 characters the header has a digest, which is all that a resumed read compares. A new column or field may have a name of 10,000 characters.

**Cost.** Longer names are refused.

**Test.** `RareInputTest.aNameHasALimitAtAnyDepth`.
