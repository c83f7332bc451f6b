# A refused import left its table

An outside test found it (`journey/19`). With one file or a request id, the command made the table first.

**Fix.** Every single place is imported whole. Several places at first still left the table. `/iceberg/imports` now takes a list as its `source`, so they also give the columns of all their files. A server of an earlier release refuses that list. My first version took `day=5` and `day=6` with no `day` if their files lay in plain subfolders, which a tester showed. Places that differ in any such value are refused.

**Test.** `UnclearInputTest.aFileThatWouldLoseAValueIsRefusedAtEveryEntrance` and `severalPlacesGiveAWholeTableOrNone`.
