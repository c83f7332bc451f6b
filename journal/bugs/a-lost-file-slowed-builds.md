# A lost file slowed a table's builds

**Found by** reading, during the work on unreadable files.

**Cause.** The tail keeps the keys that an unreadable file has missed. They counted as a backlog, so maintenance was "behind", and held the table's builds to a fifth of the slots for as long as the file was away.

**Fix.** While a file lags, only the commits that await their round count.

**Cost.** In that state the test after each batch walks those commits.

**Test.** `SettlingTest.keysThatAreKeptOnlyForAnUnreadableFileAreNoBacklog`.
