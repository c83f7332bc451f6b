# A scan could not name 300 columns

**Found by** an outside test of our assumptions (`assumptions/07`). The command got 413 for a table that can be read only by naming its columns.

**Cause.** A scan's options were all in its URL, of which Jetty takes 8 KiB.

**Fix.** `POST T/scan` takes them in a body, and the Java client uses it for a long query. A higher limit would not pass a proxy, and would let each connection hold more memory. Short scans are as before, so they still work with an earlier server.

**Test.** `UnclearInputTest.aScanNamesAnyNumberOfColumns`.
