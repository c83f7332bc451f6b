# Files that could never be read got in

Outside tests of imports and of Spark found that one Latin-1 byte in a string, or one null in a required nested field, was acknowledged. Every scan and purge then failed, even after the row was deleted.

The check trusted the mark STRING, which Spark and Arrow do not enforce. It looked for nulls only where every parent was required. And scans converted dead rows before they dropped them.

Now a commit reads every text column of its files. Each stored column knows the definition levels that mean a forbidden null, and is read if it has any. A decimal's bounds are held against its declared
digits, which was a sibling. Scans, compaction and repair skip dead rows without converting them. The test is `UnreadableValuesTest`.

The cost is large: an import of a table with text reads those columns, where it read only footers. Workers share that, and readers take turns in the heap. Small files cost no further request.
Followed files are not read in advance, since there is no commit to refuse. `SmallHeapTest` had imported a text page that no scan could hold. That is now refused at once, so the test scans it as binary.

Bad bytes in a key, or in a table with no key, cannot be deleted by key. An export that rewrites such a file needs a purge first.
