# A covered lookup of many values in address order read data files

**Found by** a review of [the earlier fix](a-covered-lookup-by-address-read-data.md). On 3 million rows, 10,000 scattered values made 5 reads of data, though their entries were far below 4 MiB.

**Cause.** The lookup gave up after one window, and a window also ends after 1,024 blocks, however few of their entries match.

**Fix.** It takes further windows until the entries that it holds reach the limit.

**Cost.** It holds up to two windows' entries. An answer that proves too large may have read more blocks in vain.

**Test.** `EntryLookupTest.aCoveredLookupOfScatteredValuesInAddressOrderReadsNoData`. Its first version passed without the fix, because short entries filled too few blocks.
