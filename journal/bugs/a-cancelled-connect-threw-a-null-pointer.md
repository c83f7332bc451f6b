# A cancelled connect threw a null pointer

**Found by** one failure of `FlinkLookupTest.randomJoinsGiveTheTrueRowsWhileTheTableChangesAndServersAreKilled`, in a full run of the tests on f3a16d00. The job ended with `NullPointerException: Connection`, from HttpClient's `connect` under `Reply.send`.

**Cause,** by reading. The client gave up on a killed server just as a call was connecting to it. That takes the connection from under HttpClient. `Reply` expected only an `IllegalStateException` then, so the call failed where it should have gone to another server.

**Fix.** Once a call has been given up, any exception from it counts as that failure. It costs nothing.

**Test.** `ReplyTest`, which throws that exception at that point, since the race cannot be timed.
