# A purge left values in paths

**Found by** an outside test of erasure (operator/09).

**How it showed.** A customer's name, imported from `customer=NAME/`, stayed in a manifest and in a list of released files, and the purge found nothing.

**Cause.** Metadata goes by the hour of the oldest snapshot, which on a quiet table never moves on. The lists were never pruned.

**Fix.** Manifests and delete files of the oldest hour are read, and deleted if they name an expired file. Once an original is absent, its entry keeps only the folder above the values and a digest.

Dropping the entry was the first idea, but no test tells an unmounted lake from a deleted one. With the digest, a file that comes back is named again. Release 0.3.0 reads such a list, and takes the file for absent. Someone who can guess the whole path can check it against the digest, as against the ledger's.

**Cost.** Only for tables with columns in paths: each hour, one read of each manifest of the oldest hour, and a look for the files of a twelfth of the lists. A report lists the folder above veiled paths.

**Test.** `ErasureTest.valuesInPaths`.
