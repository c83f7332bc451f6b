# Repeats of a commit piled up

**Found by** a tester, with `ledger/09`. Each repeat of a large update began the same work beside the running copy. After the queue for memory came in, it still loaded its parts and queued, and a commit stayed in that queue though nobody waited for it.

**Fix.** `CommitTurns` runs the copies of a large commit one at a time. A server that sees its caller leave sends `WithdrawCommit`, and a commit with no caller left gives up its wait for memory. [The decision](../decisions/one-deadline-for-a-request.md) has the options.

**Test.** `LeavingCallersTest` sends two copies through two servers, finds one in the queue, and sees it leave with no row changed. It was not run without the fix.

**Cost.** A repeat can no longer overtake a large copy whose read hangs. It gets 503 after the commit's time-out.
