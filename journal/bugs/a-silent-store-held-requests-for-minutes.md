# A silent store held requests for minutes

**Found by** an outside test of the log (`log/08`). The store kept its connections open and answered nothing. A commit with a header, a new column and a lookup got no reply in 60 s, where 10 s are promised.

**Cause.** Only the wait for the sequencer had that limit. Each request to the store waited for six attempts of 20 s.

**Fix.** A limit on the look at the log would have left out uploads, creations and the catalog. A shorter time-out in the SDK would fail long listings that work. So the limit is where a server calls its store, in `Patience`: once a store has answered nothing at all for 10 s, a wait ends with `unavailable` within about a second.
The request goes on, so a store that comes back slow is noticed, and a put may still land, as after any time-out. Meanwhile the store gets two requests a second, or the hanging ones would use up the connections. All four requests of the script got 503 after 10 or 11 s.

**What is left.** Deletes, listings of a table's files, and transfers of over 512 KiB that have begun still wait for the SDK, except for an upload's last step. So do reads that begin in those 10 s while 256 others hang.

**Cost.** A server's small puts copy their bytes, and they and its uploads change threads.

**Test.** `SilentStoreTest` hangs each kind of request, and also shows that a store which takes 8 s is waited for.
