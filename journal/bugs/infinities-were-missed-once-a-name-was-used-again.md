# Time travel missed infinities once a float's name belonged to a double

**Found by** a tester of the fix for renamed columns.

**How it showed.** A followed source renamed `x float` and added `x double`. Spark's `VERSION AS OF` with `x = float('inf')` gave no row.

**Cause.** The plan rewrites an infinity as "above the greatest finite value", and took that value from today's column of the name.

**Fix.** It takes the type of the columns that the name may mean and the snapshot has. If those differ, as after a swap of names, the literal stays, and the client gets an error.

**Cost.** That error.

**Test.** `FollowTest.timeTravelKeepsTheGuardsOfAFloatThatWasRenamedOrWidenedSince`.
