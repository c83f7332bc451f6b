# A missing time of fastparquet became a date

An outside test found it (`journey/20`). fastparquet stores NaT as the least integer in a required column.

**Fix.** That value is refused in its files, or in a large import is an error when read. Reading it as null would have left Iceberg readers with the date.

**Test.** `UnclearInputTest.aFileThatWouldLoseAValueIsRefusedAtEveryEntrance`.
