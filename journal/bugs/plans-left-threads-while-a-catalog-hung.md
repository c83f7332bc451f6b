# Plans left threads while a catalog hung

**Found by** an outside test of the HTTP API (`api/15`).

**How it showed.** While a followed table's catalog was frozen, 700 answered plans left about as many threads.

**The cause.** Each plan started a thread to wait for the shared catching up, and walked away from it after `wait_ms`.

**The fix.** The plan waits for the shared result itself (`SourceView.beginCatchUp`).

**The cost.** None.

**The test** is `ConnectorPlansTest.plansThatGiveUpOnASilentCatalogLeaveNoThreads`.
