# A refused import left its table

An outside test found it (`journey/19`). With one file or a request id, the command made the table first.

**Fix.** Every single place is imported whole. Several places still leave the table, and the error says so.

**Test.** `UnclearInputTest.aFileThatWouldLoseAValueIsRefusedAtEveryEntrance`.
