# Throttling failed a build for good

**Found by** an outside test of the repairs of damaged objects. One prefix of a lake was throttled for two minutes, and the index was marked as failed.

**Cause.** An object counted as damaged if it kept failing while its bucket served others. S3 throttles by prefix.

**Fix.** The store reports throttling and a busy KMS as `ThrottledException`, which ends an inquiry with no verdict. A failed HEAD has no error code, so one byte is read to get it.

**Cost.** One more small read every two seconds while an object is looked into. An object for which a store says `SlowDown` for ever is waited for until it is restored or deleted.

**Test.** `UnreadableObjectTest.aBuildOutlastsTheThrottlingOfOneFile` and `S3BadRepliesTest.throttlingIsToldApartFromAFailure`.
