# A purge left files that clients cannot read

An outside test of query engines imported files with `uint8`, bytes of a fixed length, Arrow's durations and a named time zone. Spark or PyIceberg failed on each, also after `compact --purge`.

**Cause.** Such files are not refused, since other clients read them rightly. A purge rewrote only refused files.

**Fix.** A purge also rewrites imported files with those types (`UnportableTypes`).

**Cost.** A purge reads each imported file's footer, once for each server. On a table of such files, its first run rewrites them all.

**Test.** `test_a_purge_rewrites_types_that_a_client_cannot_read` in `interop/pyiceberg`.
