# A build stayed `closing` for ever

**Found by** reading, and then shown by an outside test: eight writers registered a small file twice a second while the worker's link to the store was slow. A build of 100 rows had not ended after 90 s, and held commits for 0.8 s again and again.

**Cause.** The final check demanded zero debt. Writers that bring no entries leave no such moment, so the build held their commits, and gave up each try when one had waited 0.8 s.

**Fix.** The hold is gone. The build pays all its debt under a pin, at least twice and for as long as that halves it. The last pin is the cut. The locked check allows debt only of later files, and at most 1,024 files and 2^25 rows, or a hundredth of the table.
The cut is not stored, so 0.3.0 reads the record as before. A check that is sure to fail no longer takes the lock. The script's build now ends, with 75 files of debt.

**The invariant** moved from `StateInvariants` to `Readiness`. It cannot see the cut in the log, so it demands a payment's pin that was taken after the backfill, is still held, and precedes all the debt. It has its own copy of the bound.
The mutations `final-check` and `final-cut` both fail at seed 1. Random runs never reach the bound, so only a unit test guards that.

**Cost.** An index may start with debt, which its first lookups scan. If files come faster than workers can index them for good, the build still waits, and logs it. The metric `tidemark_commit_closing_wait_seconds` is gone.

**Tests.** `ClosingTest`, whose assertions of the hold became assertions that nothing waits, and `StateMachineTest.theFinalCheckAllows…`.
