# A starting node exited at a gateway's maintenance page

**Found by** a tester of the operator's tools. A gateway answered 200 with HTML, and the node exited where it should wait.

**Cause.** The new checks of S3's replies throw an exception that was not on the list of faults that may pass.

**Fix.** It is now.

**Cost.** A node that is pointed at a web server by mistake waits, and says why in its log.

**Test.** `S3BadRepliesTest.aGatewaysPageMayPass`.
