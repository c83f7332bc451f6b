# The report left out the log

**Found by** an outside test of erasure (operator/21).

**How it showed.** `unerased` found nothing while a slot had the deleted row's indexed value.

**Cause.** Small runs lie in records, and the report never looked at the log.

**Fix.** The log is named unless every record since its oldest checkpoint is of a kind that takes no file or entry out of the state. A new kind of record counts against it until it is listed.

**Cost.** A report reads up to 100 slots. It names the log of most busy tables, whether or not a row was deleted.

**Test.** `ErasureTest.theLogIsNamedWhileItHasTheValue`.
