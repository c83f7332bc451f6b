# Writing a vector held its stored form

**Found by** an outside test of the manual's caveats (`caveats/36`). The fifth deletion from a file of 120 million rows exhausted a heap of 256 MiB.

**Cause.** A vector is stored in two or three bytes for each dead row, and the writer held all of them, with no claim.

**Fix.** A pack of over 8 MiB is streamed to each twin. The script's fifth deletion now passes, and its sixth gets the stated `too_large`, since the decoded vector passes a third of that heap.

**Cost.** A large pack is encoded twice, and each vector's length is counted once more.

**Test.** `DeletionVectorTest.aLongPackIsStreamedToBothTwins`.
