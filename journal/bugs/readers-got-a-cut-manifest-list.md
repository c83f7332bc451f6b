# Readers got a manifest list that was cut short

An outside test of operations cut a stored list, and `export` gave no rows. That was guarded, but stock readers still got the list.

**Cause.** Avro has no checksum, and its readers take a cut for the end. The server only looked whether the object existed.

**Fix.** The marker that ends each Avro block is now a digest of the rest of the file (`AvroSeal`). A load reads the list and its manifests (`ListCheck`), and writes again what is damaged or missing.

**Cost.** Each load, also that after a commit, reads the current list and its manifests. Those of other snapshots are read once a minute by each server, so damage to them can go unseen for that long.

**Test.** `ManifestReadersTest.aDamagedListOrManifestIsWrittenAgain`.
