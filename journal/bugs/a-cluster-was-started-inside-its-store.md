# A cluster was started inside its store

**Found by** a tester of the stores. `cluster up --dir D --store D` ended with a stack trace and no reason.

**Cause.** The cluster keeps its nodes' folders in `nodes/`, where a store keeps its servers' addresses.

**Fix.** That pair is refused before anything is written. Passing over the foreign names would have left logs and caches in the store, and so in its backups.

**Cost.** None.

**Test.** `LocalClusterTest.theClustersOwnFolderIsRefusedAsItsStore`.
