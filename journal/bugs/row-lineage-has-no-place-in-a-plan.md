# Row lineage has no place in a plan

An outside test of followed tables read `_last_updated_sequence_number` from a source of format version 3. After its fix, that is an error on sources with an index, a UUID or a floating-point column.

**Cause.** Readers take the column from a file's sequence number, and the REST protocol's data file has no such field.

**Fix.** None, and the error stays. It names `warehouse=manifests`, which reads the column rightly. A load does not say which columns a query will use, so letting Java plan for itself on those sources would cost every query its indexes and its guards. A partition cannot carry the number, since a spec can name only columns of the schema.

**Cost.** None.

**Test.** `FollowTest.rowLineageIsLeftToTheClientsPlanOrRefused`.
