# A first plan failed on a stopping server

**Found by** our history check, on a folder store.

**How it showed.** A plan of a followed table got 500 with an `ExceptionInInitializerError`, 50 ms after its server had been sent SIGTERM.

**Cause.** It was that process's first Iceberg scan. Iceberg's class of thread pools adds a shutdown hook as it loads, which the JVM refuses once it is exiting.

**Fix.** A server loads that class as it starts. A scan that then finds the pool shut down gets 503, as before.

**Cost.** None. The pool makes no thread until it is used.

**Test.** `ErrorsInTheBackgroundTest.aServersFirstIcebergScanMayComeWhileItStops`.
