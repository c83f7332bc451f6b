# A gateway's 404 ended a starting node

**Found by** an outside test of recorded histories, as a lead.

**How it showed.** A node exited at its start when its endpoint answered 404 with no body. On a 503 it waited.

**Cause.** `S3Errors.mayPass` took every 404 for the store's refusal.

**Fix.** A 404 with no error code may pass. `NoSuchBucket` still ends the node.

**Cost.** A node whose endpoint is a wrong web server now waits, and its log and `/health` say to check the address.

**Test.** `S3BadRepliesTest.aGateways404MayPassButAMissingBucketDoesNot`.
