# JSON dropped an entry of a map

An outside test found it (`caveats/34`). Two keys that are not UTF-8 showed as one text.

**Fix.** Such a key is followed by its bytes in hex.

**Test.** `UnclearInputTest.aMapWhoseKeysAreNotUtf8KeepsItsEntriesInJson`.
