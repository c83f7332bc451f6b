# A range index of pandas became null

An outside test found it (`journey/01`). pandas keeps evenly spaced ids only in a note of the footer.

**Fix.** A file with a named range index is refused, with the option to write it out. Supplying the values would have left Iceberg readers with nulls.

**Test.** `UnclearInputTest.aFileThatWouldLoseAValueIsRefusedAtEveryEntrance`.
