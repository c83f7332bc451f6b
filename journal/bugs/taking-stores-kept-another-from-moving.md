# Taking stores kept another from moving

An outside test of the runbook (`t-ops/04`) restored the main and log stores at new addresses, and left the data store. After `tidemark restored --take-stores`, the first node refused the log store's new address.

**Cause.** The command also took the old log store, and left that record's mark in the main store. Such a mark means that nodes have run there, after which no store may move.

**Fix.** The command deletes the marks that it has made. It costs three requests.

**Test.** `TenancyTest.aRestoreTakesOneStoreAndThenMovesAnother`.
