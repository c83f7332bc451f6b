# A repair deleted the only sound copy of compacted rows

**Found by** an outside test of operations. Cleanup kept the inputs of a damaged output. A plain `repair` of another file expired them.

**Cause.** `FilesWithdrawn` moves the horizon, and did not ask what cleanup asks.

**Fix.** Every repair expires instants through `EarlyExpiry`, which refuses and names a damaged output unless that is being given up.

**Cost** (by reading, not timed). A repair that expires instants first reads the outputs of the retained compactions.

**Test.** `LostDeletesTest.noRepairExpiresTheOnlySoundCopyOfCompactedRows`.

An output that lands during that reading is only known to be whole.
