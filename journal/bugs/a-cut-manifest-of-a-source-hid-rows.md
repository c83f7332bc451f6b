# A cut manifest of a source hid rows

**Found by** a tester of the manifests' slices (`following/96`). A large manifest that was cut short was refused, and a small one was not.

**How it showed.** A followed or imported Iceberg table lacked the rows after the cut, with no error, and `index verify` called it exact. A cut list of manifests gave an empty table. Release 0.6.0 does the same.

**The cause.** Avro's reader takes a cut block for the file's end. Only slices walked their blocks.

**The fix.** That walk is now `AvroBlocks`, and `StoreFileIO` applies it to each Avro file that it opens. So it serves following, imports, plans, exports and clients' commits.

**The cost.** Two numbers and a marker are read for each block, in bytes that are in memory already. It was not timed.

**Left.** A cut exactly between two blocks leaves a valid Avro file, and falls under the assumption on damage without checksums. A list's lengths and counts could hint at it, but some writers get those wrong.

**The test** is `AvroBlocksTest`, which cuts a file at every length. The script failed before the fix and passes with it.
