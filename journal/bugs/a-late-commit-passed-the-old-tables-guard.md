# A late commit passed the old table's guard

**Found by** a tester who recorded a history under faults. A commit of `files` waited in a paused server while its retry committed, the keyed table was dropped and made again, and a key got a new row. The late copy then replaced that row, in 12 of 12 tries.

**Cause.** The route looked the name up three times. The guard against late copies saw the old table, as this server last knew it, and the commit went to the new one.

**Fix.** The name is looked up once, and the guard, the files' columns and the commit all use that table's id. With `Tidemark-Seen`, the columns in the files' paths could also be declared in a later table, and that is gone too.

**Cost.** None. The fresh look at the table was already taken.

**Test.** `PausedServerTest`. A first test with no pause passed without the fix, since the other server heard of the drop too soon.
