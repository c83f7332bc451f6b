# A cut backup had a checkpoint without its lists

**Found by** a tester, with `backups/03`. The caller left during a table's checkpoint. The restored table took a lake's rewritten file, and had rows twice.

**Cause.** The lists of replaced files were copied after the checkpoint, since an earlier state must not see them. The notes in `catalog/` were as late.

**Fix.** The lists are copied first, under a name that says which checkpoint they wait for. The run moves them into place after that checkpoint, and so does a server that starts on a copy. A table's notes are copied just before its checkpoint. On the way we found that a list which the cluster had lost was deleted from the backup too. It now goes only for its successor, or with its witness.

**Test.** `CutBackupTest.aStateHasItsOwnLists…`, and `RottenBackupTest.aListThatTheClusterHasLost…`. No test cuts a run between a note and its state.

**Cost.** New lists are written twice, and each changed table takes seven listings of notes.
