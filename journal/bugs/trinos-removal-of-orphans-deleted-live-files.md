# Trino's removal of orphans deleted live files

**Found by** an outside test of the clients. After `ALTER TABLE t EXECUTE remove_orphan_files` in stock Trino, a table of Tidemark's own was `damaged`, and its rows were gone.

**Cause.** We relied on `gc.enabled=false`, which that procedure ignores. The committed copy of a client's file lay inside the location that clients are told. It held a `-0.0`, so the manifests named a stand-in, and Trino took the copy for an orphan.
A copy that only instants from before a cut of the served history need is in no manifest either.

**Fix.** From level 5 on, clients are told `incoming/TABLE/client/`, so `copies/` lies outside their location. That also protects the files that are there already.
Moving the copies would have left those exposed, and cleanup knows copies by their folder. Giving a stand-in its original's name would have helped only against Trino, which compares bare names.

**Cost.** None. A table is unprotected until it reaches level 5, since older servers take manifests only from the old folder.

**Test.** `TrinoTest.removingOrphansSparesACommittedFileThatHasAStandIn`, which failed before the change.
