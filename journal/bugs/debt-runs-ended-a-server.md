# Debt runs ended a server

**Found by** a tester, with no script. A server of 1 GiB ran out of heap in `DebtRuns.make` after a followed table's commit had replaced 21 million rows.

**Cause.** With a distant store, one lookup makes the runs of up to 128 files at once. Each holds its unsorted entries twice over while it sorts, and was charged to a room that cannot be refused.

**Fix.** Making a run takes a turn in `DEBT_RUNS` for what it likely needs, by the file's rows and size. What it takes beyond that is counted as before. Charging it as it grows was the other choice, but half-made runs would then wait for each other.

**Test.** `AuditTest.manyFilesThatAreNotIndexedYet` ended a server of 256 MiB with one lookup before the fix. On a near store it did not, which was our first try. The tester's own load was not repeated.

**Cost.** A server of 1 GiB makes about six runs of 200,000 rows at once, and one of 8 GiB about fifty.
