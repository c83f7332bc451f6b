# One lost key set made a keyed table unreadable for good

**Found by** an outside test of damage. With the sidecar of one unsettled commit gone, every read failed, and `repair` said that all was well.

**Cause.** Nothing made a key set again, or took a commit out of the tail.

**Fix.** `LostKeys` reads the keys from the commit's data file, and stores them at their old place. Keys of deletes cannot be had again, so `repair` names them, and `--give-up` settles the tail without them.

**Cost** (by reading, not timed). `repair` reads the tail's key sets. The runs in a remade sidecar are rebuilt.

**Test.** `LostDeletesTest`: the three tests of keys.

A new record would have needed feature level 3, which a table lacks for its first minutes, and every server's tail would have had to forget the old place. A key set that another compressor gave another length cannot be remade, and must be given up.
