# Scans of debt claimed no memory, and kept their turn

**Found by** an outside test of the API. In `api/10`, eight lookups beside a new list of 2 million numbers ended a server. In `api/14`, 24 lookups that scanned a large file held up those of another table for 6 to 11 s.

**Cause.** A scan of debt was in no account, and made a set of each row's keys. It also ran inside the turn that a lookup of one value holds until its first row.

**Fix.** All scans of debt go through `FileEntries.scan`, which counts pages and keys in `PAGES`. If that is full, it gives everything back, waits and goes on from its row.
Starting the whole lookup again would not do: its own parallel scans could refuse each other for ever. A search tests each element as it comes, and keeps no set beyond one batch.
A scan that no other request shares runs `outOfTurn`, and within the share of large reads.

**Cost.** A lookup that scans large debt for over 32 ms is now held to that share. The other table's longest lookup in `api/14` took 0.13 s.

**Tests.** `DebtRunsTest.moreLookupsThanThereAreTurnsCanScanALargeFile`, and `LongListsTest`.

**A bug of the fix.** A very large scan's pages and keys could together exceed the account, and it then waited for room that never came. Since 47b2a7cb it claims at most a third of the heap, and so runs alone.
