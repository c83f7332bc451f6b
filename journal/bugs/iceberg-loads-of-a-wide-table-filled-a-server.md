# Iceberg loads of a wide table filled a server

**Found by** a tester, with the load of `known-bugs/limits/91`. 128 clients loaded a table of 10,000 columns at once from a server of 512 MiB. None had a reply within 40 s, and over a minute after they had left, the server was still at those loads, on busy cores.

**Cause.** Each load makes the table's metadata for itself: Iceberg's schema, its name mapping, their text and a tree. That was in no account.

**Fix.** A load claims 2 KiB for each field in `PLANS` first, and waits its turn. For a followed table it counts the snapshots and the fields of all schemas. Up to 256 of these claim nothing, so that the loads of most tables never wait behind a large plan. The figure is an estimate from the objects' sizes, and was not measured. The 128 loads now all succeed in 7 s.

**Test.** `IcebergCatalogTest.theLoadOfAWideTableClaimsMemory`, which was not run without the fix, and the script. Neither covers a followed table.

**Cost.** The load of a wide table, or of a source with a long history, may wait for large plans.
