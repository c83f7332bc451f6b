# A compaction lands in a blank store

An outside test of the manual's caveats (`caveats/12`) led a data store's address to an empty bucket for 4 s. Compactions were recorded whose files went there, and their tables were `damaged` once the right store was back.

The server looked for each output before recording it, but it looked in the same blank store. `WholeObjects` now first looks for the store's claim. That covers every task's outputs, the files of Iceberg commits, merged receipts, and cleanup's look before it deletes a compaction's inputs.
The order matters: with the claim last, one swap back between the two looks would pass both.

It costs one request for each store that a task wrote to, other than that of the log. The test is `SeveralStoresTest.aCompactionIntoABlankStoreIsNotRecorded`.
