# An export took a path's value from a damaged manifest

**Found by** a test of the fix that makes `export` check what it reads.

**How it showed.** With one bit of a stored manifest flipped, `export` exited with 0, and every row of `depot=42/a.parquet` had depot 58.

**Cause.** The export takes such values from the manifest's partition, and Avro's deflate has no checksum. The server's inventory had each file's footer and dead rows, but not these values.

**Fix.** The inventory has them, and a difference is `damaged`.

**Cost.** None that we could see.

**Test.** `ExportInventoryTest`.
