# A silent store held requests for minutes

**Found by** an outside test of the log (`log/08`). The store kept its connections open and answered nothing. A commit with a header, a new column and a lookup got no reply in 60 s, where 10 s are promised.

**Cause.** Only the wait for the sequencer had that limit. Each request to the store waited for six attempts of 20 s.

**Fix.** A limit on the look at the log would have left out uploads, creations and the catalog. A shorter time-out in the SDK would fail long listings that work. So the limit is where a server calls its store, in `Patience`: once a store has answered nothing at all for 10 s, a wait ends with `unavailable` within about a second.
The request goes on, so a store that comes back slow is noticed, and a put may still land, as after any time-out. Meanwhile the store gets two requests a second, or the hanging ones would use up the connections. All four requests of the script got 503 after 10 or 11 s.

That left deletes, listings of a table's files, transfers of over 512 KiB, imported files and all of a worker's requests waiting for the SDK.

**Cost.** A server's small puts copy their bytes, and they and its uploads change threads.

**Test.** `SilentStoreTest` hangs each kind of request, and also shows that a store which takes 8 s is waited for.

## The deadline is now in the HTTP client

Every S3 client sends through `Deadline`, so no caller can leave it out. After 2 s with no answer it pings the bucket, and after 10 s it closes the connections of all requests that wait. They fail with no further attempt.
A thread for each request would have needed a copy of every large buffer. A long listing still works, since its store answers the pings. A body that nobody takes is sent again after 32 s, where it had no limit at all.

I first threw a subclass of the SDK's exception, but the SDK builds that anew and the class was lost. The mark is now its cause.

**Cost.** Two HEAD requests a second go out while a store has answered nothing for 2 s.

**Test.** `S3SilenceTest` hangs nine kinds of call, beside a listing of 12 s that must succeed.

## A folder whose mount hangs

A call to a folder cannot be broken off (`stores/71`), and a thread for each call would slow every lookup. So the request is answered in its place.
While some request has waited for a second, `HungRequests` pings the folders of the main store and the log. If they answer nothing, each request that has waited 10 s and sent nothing gets 503, and its connection ends.
Its thread goes on when the mount is back, as after a client's time-out. Until then it keeps its place in its lane, so a long hang ends in prompt refusals.

**Cost.** Each request enters and leaves a map, and two pings go out twice a second beside a slow one.

**Test.** `HttpServerTest.aSlowRequestIsAnsweredAfterTenSecondsOnlyIfTheStoresFolderHangs`.

**What is left.** A data or upload folder is not pinged, since nothing tells which requests wait for it, and the others must go on. A reply that has begun is left to its client's time-out.

**A change could follow its 503.** A tester of the fix for a hung mount kept its connection open after that error. A drop, a deletion or a `clean` then ran once the mount was back, however late. Such a request now counts as one whose client has gone. The test is `HttpServerTest.aRequestThatWasRefusedForAHangHasNoClientThoughItsConnectionStaysOpen`.
