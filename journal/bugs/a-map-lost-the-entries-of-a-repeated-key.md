# A map lost the entries of a repeated key

An outside test found it (`journey/10`). The reader let the last entry win.

**Fix.** Uploads and small imports are refused. A large import's map is an error when it is read. Followed tables keep the last entry, as Parquet's specification says.

**Test.** `UnclearInputTest.aFileThatWouldLoseAValueIsRefusedAtEveryEntrance`.
