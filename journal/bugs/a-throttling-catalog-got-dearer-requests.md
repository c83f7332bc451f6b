# A throttling catalog got no fewer requests, and dearer ones

**Found by** a tester, with `estate/05`. A catalog took half of the requests of 100 busy tables, and gave 429 to the rest.

**Cause.** A 429 counted as a broken connection. Each one closed the client and lost all ETags, and each waiting load built its own new client. Nothing paced the catalog as a whole.

**Fix.** A 429 is an answer, and is not repeated at once. Versions no longer live in the client. Loads share one attempt to connect, unless that has been silent for 2 s.
`CatalogQueue` doubles the gaps of all of a catalog's polls when a source that had answered is turned away, at most once a second. That stretch halves in 10 s, and no gap grows beyond 30 s.

| In 20 s of throttling, one run each | Before | After |
| --- | ---: | ---: |
| Requests a second, of which about 100 are allowed | 203 | 102 |
| Replies of 429 to loads | 1,591 | 69 |
| Whole metadata sent | 1,525 | 252 |
| New clients | 588 | 1 |
| Reads answered, and refused | 77 and 3 | 241 and 0 |

**Cost.** After an outage of its catalog, a busy table is polled less often for up to a minute. Reads are not paced, and stay fresh.

**What remains.** Glue's throttling arrives as an exception of its SDK. It slows the polls, but still makes a new client.

**Tests.** `IdleTablesTest.aCatalogThatThrottlesIsAskedLessAndEveryTableGoesOn`, and `SourceBudgetTest.aCatalogThatThrottlesGetsNoNewClientsAndSendsNothingAgain`. Only the script was run on the old code, and it failed there.
