# A replacement character stopped a listing

A tester imported a lake on SeaweedFS with a partition whose value had U+FFFD, as badly decoded text does. Release 0.6.0 took it. Since [the new listing](../decisions/a-listing-ends-where-the-store-says.md) the whole import was refused, with the advice to rename the folder.

**Cause.** SeaweedFS shows a character that XML cannot hold as U+FFFD, and `FolderByFolder` took every such character for a stand-in.

**Fix.** Such a name is believed if the store finds an entry by it, and shows only one in that way. A name with a control character is still refused there.

**Cost.** Two more listings for each such name, of which one has all the entries that begin as it does. A folder with many thousands of them is slow.

**Test.** `S3ListingTest.aReplacementCharacterIsListedUnlessItStandsForAnother`. The failure was seen on a real node, and the test was not run without the fix.
