# One slow request stretched a locked step

**Found by** the history check, and shown by an outside test: a plan held the lock for 1.5 s.

**Cause.** The second copy of a slow put went out only after a second. The other requests under the lock, which look at the boundary, the checkpoints and the log's end, had no second copy at all.

**Fix.** Each of them is sent again after 300 ms, and at doubling intervals. The witness was already waited for at most 250 ms.

**What remains when the whole store stalls.** That test holds every connection of the server for 1.5 s, and still gets 1,540 ms (`known-bugs/history/09`). The step cannot end before its record is durable, and cannot be abandoned, since the put may land.
No copy gets through, so the step lasts as long as the stall. Any commit would wait as long for its own put, with or without a build.

**Cost.** A request that takes over 300 ms is made twice, so a store that is always that slow gets twice the log's requests. The look at the boundary now takes a hand-over between threads in every batch.

**Test.** `ProgressTest.oneRequestThatHangsDoesNotStretchALockedStep`, for the put and for the boundary.
