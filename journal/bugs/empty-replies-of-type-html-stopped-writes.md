# Empty replies of type HTML stopped every write

**Found by** a test of the check of S3 replies, with a proxy. No release had it.

**How it showed.** Every upload got 503 at an endpoint whose empty replies to a put bear `Content-Type: text/html`.

**Cause and fix.** `CheckReplies` took the type for a gateway's page even with a length of 0. The type now counts only if there is no length. It costs nothing.

**Test.** `S3BadRepliesTest.anEmptyReplyToAPutMayBearAnyType`.
