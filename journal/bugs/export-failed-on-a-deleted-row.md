# An export failed on a deleted row

A tester of an earlier fix deleted a row that was not UTF-8. Scans then worked, but `export` failed on that row.

**Cause.** A copy kept every row in its place, so that the same positions could be deleted.

**Fix.** A copy skips dead rows without decoding them, and needs no delete files. It also no longer checks values before it reads them. An export in place still fails, since other readers would decode the row.

**Cost.** None. Deleted rows no longer reach an export's files.

**Test.** `ExporterTest`.
