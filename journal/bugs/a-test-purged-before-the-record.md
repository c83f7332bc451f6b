# A test purged before the follower's record

`DeltaFollowingTest.deletedRowsAreForTheSourceToErase` failed once: after its purge, one write still awaited settling.

By reading, the test's read no longer makes the follower record the source's delete, so the record could come after the purge. The HTTP route first waits for what its server's reads have seen, but the test calls the engine. It now makes the route's call too, and asserts the same as before.
The failure was not reproduced.
