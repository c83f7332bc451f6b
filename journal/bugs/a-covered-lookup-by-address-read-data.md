# A covered lookup in address order read data files

**Found.** An outside test of indexes saw 23 reads of data where the manual promised none.

**Cause.** Only the lookup in index order took its rows from entries.

**Fix.** If the matching entries fit one window, they are sorted by address and used. Beyond that each window would have to read the whole range again, so the rows are fetched, and the manual says so.

**Cost.** A larger answer reads up to one window of entries in vain, and each page of a smaller one reads all its entries.

**Test.** `EntryLookupTest.aCoveredLookupInAddressOrderReadsDataOnlyIfItIsLarge`.
