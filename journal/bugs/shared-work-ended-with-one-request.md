# Shared work ended with one request

**Found by** an outside reading of `WakeRequest`. Nobody saw it on a running server.

**Cause.** A thread inherits the request of the thread that starts it, so that it is metered with that request, and ends when the caller leaves. A wake inherited the read that had asked for it, and so did the sequencer that it began.
So did each series of `SharedRuns`, which lasts for as long as callers keep coming, a read's call for settling, and a command that ran on its own server. Any step of those could fail with "its caller has left".

**Fix.** `Scheduler.forAll` begins work outside the request, and those four use it.

**Cost.** The CPU time of such work no longer counts against the read that began it.

**Test.** `SharedRunsTest.aRunDoesNotEndWithTheRequestThatBeganIt`.
