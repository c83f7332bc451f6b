# A backup deleted its copy of what the store had lost

**Found by** a tester, with `tools/07` and `tools/08`. The store lost a list of replaced files, or the newest record of namespaces. The error said to restore it. The next backup succeeded and deleted its own sound copy, and a restore then had no such namespace.

**Cause.** A run took "not listed in the cluster" for "deleted on purpose". [An earlier fix](a-cut-backup-lacked-its-lists.md) had mended `tools/07`, but not for a list that is lost with its witness.

**Fix.** `ReleasedFiles.awaited` alone says whether a list that is gone is still wanted, and it also goes by the table's count of lists. A run asks the namespaces' witness before it deletes any note, and reports `damaged`. Notes that no cluster ever deletes stay: `places/`, `witness/@dropped/` and `catalog/@bare/`.

On the way we found that once an operator has given up a change to the namespaces, the next change takes its name. The backup then kept the change that was given up, and lacked the new one. A run now compares the newest record's bytes.

**Test.** In `RottenBackupTest`: `aListThatTheClusterHasLost…`, `notesThatTheClusterHasLost…` and `lostNamespaces…`.

**Cost.** About ten small requests in each run of a cluster that has namespaces. The loss of a note in `catalog/@requests/` or `catalog/@indexes/` still looks like its expiry.
