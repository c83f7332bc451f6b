# An upload outlived the ids that it used

**Found by** a tester of the runbook. After the recovery from a lost slot, a writer repeated its commit. Entries of `town` went into a new index on `postcode`, and phone numbers came out as emails.

**Cause.** An index's id is an instant and a column's is a counter, and a table that goes back gives both out again. A part named them by id alone.

**Fix.** A sidecar has one more section, with a checksum of what each id meant to its writer. A part with another meaning for a column is refused. For an index it only becomes debt.
Voiding all uploads in the recovery would have missed a Java writer that keeps its columns, and a restore whose upload store stays.

**Cost.** 12 bytes in each sidecar for each column and index, and their checksums at each commit. Parts from writers of 0.3.0 have no such section, and are not checked.

**Test.** `PartTest.idsThatWereGivenOutAgainAreNotTakenForWhatTheWriterMeant`. An older test expected `damaged` for one such mismatch, and now expects no entries.
