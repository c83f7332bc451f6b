# A repair refused a file that settling had left behind

**Found by** an outside test of operations. An imported file with no digest was touched, and one round of settling passed. `repair` then said that it had deleted rows, though it had none.

**Cause.** A file could be indexed afresh only if it was folded as far as all others were settled. One that cannot be read never gets there.

**Fix.** It need only be folded as far as it is settled itself, since the tail keeps the later keys for it. The repair folds it that far first. Its successor then meets those keys like any file.

Until the next round the successor is behind without being listed as such, so readers now go by how far a file is settled. Those of 0.3.0 do not, and the repair is refused as before while one has been heard.

**Cost.** One pin and at most one task for each such file.

**Test.** `RepairTest.aFileThatSettlingHasLeftBehindIsIndexedAfreshUnlessItHadLostARow`.
