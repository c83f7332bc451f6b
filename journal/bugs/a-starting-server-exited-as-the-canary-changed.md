# A starting server exited as the canary changed

**Found by** a stress test, where running servers logged a raw 404 (`stress/03`).

**Cause.** `arrivalOf` and `modifiedAt` made two requests, and took the second's 404 for a fault. A busy peer replaces the canary every few seconds. A source that expires a manifest, and the `stat` of an empty object, had the same race.

**Fix.** After that 404 a `GET` asks again, since only its reply tells the store's 404 from a gateway's. That alone would have been worse than the exit: an absent canary means a restore, so the server would have begun an era under its running peers. It now first looks whether a newer record has come.

**Tests.** `S3BadRepliesTest.anObjectThatGoesBetweenTwoLooksIsAbsent`, `ErasTest.aCanaryThatAPeerReplacesUnderAStartIsNoRestore`.
