# A frequent value in index order took quadratic time

**Found.** An outside test under load: 8 million rows of one value took 63 s, and 4 s in address order.

**Cause.** Each window of entries could skip a key's blocks only by their files, so in one large file it decoded them all again.

**Fix.** The run's reader also says which rows of the file a block can name. The same lookup takes 3.8 s.

**Cost.** None.

**Test.** `EntryLookupTest.aLatePageOfOneFrequentValueDoesNotReadTheEarlierOnesAgain`. Its first form compared with a whole lookup in address order, and passed without the fix.
